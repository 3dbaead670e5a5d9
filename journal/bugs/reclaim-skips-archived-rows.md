# `backup reclaim` did not check archived rows

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After `take-over --set archive_url` with an incomplete copy, `reclaim` deleted the earlier backups, although the new one failed `backup verify`.

**Cause.** `ObsoleteBackups` gave its `BackupVerifier` no archive.

**Fix.** It reads the new backup's archived files, except those that every obsolete backup of the shard refers to at the same location. Those backups have no other copy of such a file, so deleting them loses nothing.
After a takeover with the same archive, that leaves the files that were archived since the oldest backup. After a split or a change of either URL, it reads all.

**Rejected.** Always reading the whole archive, which also blocks `reclaim` for a file that was lost before. Trusting the receipts, which miss corruption that keeps an object's ETag.

**Tests.** `BackupRetentionTest.reclaimFailsIfAnArchivedFileOfTheSuccessorIsMissing` and `reclaimSkipsAnArchivedFileOnlyIfNoObsoleteBackupHasAnotherCopy`.
