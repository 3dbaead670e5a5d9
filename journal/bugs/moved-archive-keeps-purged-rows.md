# Purged rows stayed at the previous location after the archive had moved

**Found by** reading, in an independent test of the operator's tools, run by a model.

**Cause.** The sweeper of `backup_url` skips every file that was archived there, and the archive's sweeper visited only the new location.

**Fix.** The archive records its own URL under `archive-locations/`, so a copy names its source. `PreviousArchives` sweeps each such location, and `backup_url`, by the rules of the current archive. It honors the drills' pins and the lineages' claims at both locations.

**Rejected.** Emptying the previous location: older backups and drills still read it.

**Not covered.** A location other than `backup_url` that the archive left under 0.3.0 or earlier has no record.

**Tests.** `BackupRetentionTest.purgedFileIsDeletedFromBackupUrlAfterArchiveUrlChanges` and `previousArchiveKeepsAFileExactlyAsLongAsTheCurrentOne`.
