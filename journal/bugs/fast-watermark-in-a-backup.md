# A watermark of fast clocks survived in a backup

**Found by** reading; the manual admitted it.

**Cause.** A node discards a watermark that is in the future. Once that time has passed, a restored node cannot tell it from a true one, and overstates completeness until it reaches the site.

**Fix.** The storage has a clock of its own. A restore drops each watermark that is over 5 s after the modification time of the backup's manifest.
Dropping all watermarks was rejected: a site that is cut off after a disaster would block the statements of closed periods.

**Limits.** The watermark [survives](watermarks-under-wrong-clocks.md) if the storage's clock was fast too, or if the manifest was written or copied after that time.

**Cost.** One request for each restore. If the storage's clock is slow, a restored shard or a drill has no watermark until it reaches the sites.

**Test.** `DocumentRecoveryTest.restoreDropsOnlyWatermarksThatAreAheadOfTheStorage`. `restoreFromACopyDropsTheWatermarksOfFastClocks` is expected to fail.
