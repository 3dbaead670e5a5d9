# A site that was short of disk deleted batches that no backup covered

**Found by** the author of the backups, who listed it in docs/backup.md. In a simulated group with a full disk, a node deleted released batches beyond the reported backup.
The loss of a shard would then have lost acknowledged events.

**Cause.** Eviction only preferred the files that a backup covered. It chose new writes over old ones.

**Fix.** With backups on, a node evicts only covered batches, and otherwise refuses writes with `disk_full`. That alone would have caused another failure: the reports were only
in memory, so a node that restarted during a cut could have freed nothing. They are now stored in `backup-reports`. A split's child counts only from its first backup on, since the parent's serves a restore until then.

**Cost.** If backups fail until a site's disks are full, the site stops accepting events. Emptying `backup_url` lets it continue.

**Test.** `RetentionTest.evictsOnlyBackedUpBatchesAndRemembersThemAcrossARestart` in the module `log`.
