# An abandoned ledger entry made a replaced statement valid after a rollback

**Found by** an independent test of reconciliation and billing, run by a model.

**Symptom.** Two purges [repeated](pending-vote-after-a-purge.md) the entry of statement A. After a takeover, B replaced A. The takeover was undone, and the cluster rolled back to 0.2.0, which listed both as valid.

**Cause.** The original disks kept the third entry, which the takeover had lacked. `Ledger` ignores it, but `DocumentCopies` uploaded it, and release 0.2.0 read A, B, A.

**Fix.** Nodes and `DocumentMigration` copy an abandoned entry only as `displaced-ledger`, which release 0.2.0 does not read. `downgrade-statements` skips repeated entries.

If the takeover used a lagging copy of `backup_url`, the original location can already have the entry. Each backup deletes such copies, last first, once their statements have another entry or are cancelled.
An earlier deletion would hide a confirmed statement from release 0.2.0.

**Cost.** Release 0.2.0 does not list a displaced statement that was not appended again before the rollback. Each backup lists the copies of every lineage.

**Open.** The copy remains if the rollback precedes that backup, which the [procedure](../docs/upgrade.md#rolling-central-nodes-back) therefore asks for.
`DocumentRecoveryTest.earlierCopyOfAnAbandonedLedgerEntryIsDeletedWithoutABackup` is expected to fail.

**Tests.** The cases with abandoned entries in `DocumentRecoveryTest` and `DocumentMigrationTest`, and `FirstReleaseRollbackTest.downgradeSkipsNoOpAndRepeatedLedgerEntries`.
