# Backups went to the local disk while their share was unmounted

**Found by** an independent test of the operator's tools, run by a model. It restarted the central nodes without the share. Sites then deleted what those backups covered, and a restore lacked events and a statement.

**Cause.** An existing, empty directory passed for a new location.

**Fix.** Each node records in `backup-location` the URL at which it has seen a backup. If that location has none later, backups fail, and changes get `backup_unavailable`.

**Limit.** A node that has never seen a backup there cannot tell. A subdirectory of the share as `backup_url` covers that.

**Cost.** One more listing for each poll and each confirmed change. A location that was emptied on purpose needs a new `backup_url`.

**Test.** `DocumentRecoveryTest.nothingIsWrittenToAnEmptyMountPointAfterARestart`.
