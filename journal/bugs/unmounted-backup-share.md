# Backups went to the local disk while their share was unmounted

**Found by** an independent test of the operator's tools, run by a model. It restarted the central nodes without the share. Sites then deleted what those backups covered, and a restore lacked events and a statement.

**Cause.** An existing, empty directory passed for a new location.

**Fix.** The replicated document `backup-location` has the last URL at which a node has seen a backup. If that location has none later, backups fail, and changes get `backup_unavailable`.

**Failed attempt.** The first fix kept the URL in a file of each node, so an emptied or new replica still wrote to the mount point.

**Limit.** Before the first backup at a URL, an empty mount point is indistinguishable from a valid, empty directory. Both give a node the same results for every file operation, so a check that refuses one refuses the other. A marker that a command writes has the same problem on the command's host. Requiring another file system than the node's would refuse valid directories, such as a local cluster's. A subdirectory of the share as `backup_url` covers the case. `BackupShareTest.firstBackupIsNotWrittenToAnEmptyMountPoint` is its expected failure.

**Cost.** One more listing for each poll and each confirmed change, and one more request to the peers for each backup and change. A location that was emptied on purpose needs a new `backup_url`.

**Tests.** `DocumentRecoveryTest.nothingIsWrittenToAnEmptyMountPointAfterARestart` and `emptiedReplicaWritesNothingToAnEmptyMountPoint`.
