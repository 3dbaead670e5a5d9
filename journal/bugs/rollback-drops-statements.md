# A rollback to 0.1.0 dropped later statements

**Found by** the author of the upgrade procedure, who listed it in docs/upgrade.md.

**Cause.** Release 0.1.0 restores only the files of its own backup. It reads neither `statements/` nor the ledger, and refuses a statement of a later format.

**Fix.** `backup downgrade-statements` adds the later documents to the restored disk, and a version 1 copy of each valid statement. That release does not compare a document's name with its digest,
so the copy keeps the id. After the next upgrade the original takes precedence, and the adjustments of version 1 statements that follow it are counted.

Refusing statements until the feature level is raised was rejected: it refuses valid work for as long as one site is unreachable.

**Open.** Release 0.1.0 recounts a chain over one range for all advertisers, and bills each difference. It would continue a statement with other bounds for some advertiser wrongly, so the command names that
statement and writes no copy. A later release cannot change how 0.1.0 counts, but converting such a statement into one for each advertiser was not tried. The statement returns with the next upgrade.

**Cost.** One more step in a rollback.

**Tests.** `ReleaseFixtureTest.rollbackGivesTheFirstReleaseALaterStatement`, `StatementDraftTest.countsTheAdjustmentsOfAVersion1StatementThatFollowsARollback`.
`rollbackGivesTheFirstReleaseAStatementInSeveralZones` is expected to fail.
