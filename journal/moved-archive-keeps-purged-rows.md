# Purged rows stay at `backup_url` after the archive has moved

**Found by** reading, in an independent test of the operator's tools, run by a model.

**Cause.** The sweeper of `backup_url` skips every file that was archived there, and the archive's sweeper visits only the new location.

**Open.** No fix has been attempted, and it was not run on real processes.

**Test.** `BackupRetentionTest.purgedFileIsDeletedFromBackupUrlAfterArchiveUrlChanges` is expected to fail.
