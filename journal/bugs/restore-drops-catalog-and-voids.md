# A restore dropped later catalog uploads and open voids

**Found by** an independent test of the documented limits, run by a model. An upload after the last backup gave an advertiser the zone of Tokyo. After a restore,
the statement of March used UTC and billed nothing. docs/restore.md told the operator to repeat such uploads, but nothing said which ones.

**Cause.** Only statements and ledger entries were copied to `backup_url` before their confirmation.

**Fix.** Catalog entries and open voids get the same copies (`DocumentCopies`), in the same format. A request that removes no void also copies, since
it may repeat one that failed after its write. A catalog is often uploaded again whole, so each backup deletes the copies of superseded revisions. It also uploads missing ones.

**Cost.** With backups on, these requests list `statements/LINEAGE/` and write one object per changed document. They get 503 `backup_unavailable` while the storage is down.

**Tests.** `DocumentRecoveryTest.restoreKeepsCatalogUploadsAndOpenVoidsThatFollowTheBackup` and `changeIsConfirmedOnlyAfterItIsCopiedOnce`.
