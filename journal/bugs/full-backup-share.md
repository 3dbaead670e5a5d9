# A full backup share was never pruned

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Once the share was full, every backup failed, and lowering `backup_retained_count` freed nothing.

**Cause.** The pruner ran only after a new backup.

**Fix.** It also runs when the count falls, after a backup that ran out of space, and after any failed one if the newest backup's pruning is pending, as after a restart. Each run checks the ownership of the storage and waits for a new watermark, which a replaced machine never gets. Corrupt manifests do not displace the newest intact one.

**Rejected.** Pruning after every failure would discard the progress of interrupted backups.

**Cost.** On a full share, each attempt uploads its chunks again. Sealed files are still freed only by the archive's cleanup.

**Tests.** `BackupShareTest.loweringTheRetainedCountPrunesWithoutANewBackup` and `chunksOfFailedAttemptsAreDeletedFromAFullShare`.
