# An interrupted expiry never trimmed the open voids

**Found by** an independent test of the core, run by a model.

**Symptom.** `retention expire` was killed after publishing the floors, and was run again. An open void then never closed: it voided a later backfill, and the next statement got `unvoided_events`.

**Cause.** Only the killed process knew which days it had checked.

**Fix.** The topology with the floors has `retention_untrimmed_from`. Every expiry first trims those days, and clears the setting.
A second independent test found that a concurrent expiry overwrote it. A checked one now keeps the earlier day (`RetentionCommandTest.expiryKeepsTheUntrimmedDaysOfAConcurrentOne`).

**Cost.** One more topology version for each expiry of raw rows.

**Test.** `RetentionCommandTest.expiryTrimsTheVoidsOfACommandThatWasInterruptedAfterPublishing`.
