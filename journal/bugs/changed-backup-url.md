# A new `backup_url` left the old backups unprotected

**Found by** the author of the archive, who listed it in docs/archive.md. A test reproduced it: after the change, a sweep deleted a file that a backup at the previous location referred to.

**Cause.** The sweeper read only the backups at the present `backup_url`.

**Fix.** Every central node records in the archive each `backup_url` that has a backup (`BackupLocations`). The sweeper reads the backups at all of them, and deletes nothing
if one is unreadable or empty. `backup reclaim` removes the earlier ones, after it has verified a backup at the present one. A setting in the topology was rejected, since site nodes of older releases must accept it too.

**Cost.** After a change, purged and expired rows stay in the archive until `backup reclaim`; the alert `StorageNotReclaimed` says so.

**Limits.** A location is recorded within 30 s of its first backup, if the archive is reachable. Locations that were given up before release 0.3.0 are unknown.

**Test.** `ArchiveSweeperTest.backupsAtAPreviousUrlProtectTheirFilesUntilReclaim`.
