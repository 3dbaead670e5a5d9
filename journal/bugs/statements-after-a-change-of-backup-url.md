# A statement that followed a change of `backup_url` was not restored

**Found by** an independent test of the operator's tools, run by a model. It changed `backup_url`, created a statement, and lost the central nodes before
the first backup there. The takeover needed `--set backup_url=PREVIOUS`, and the restored cluster had no statement.

**Cause.** The statement's only copy was at the new location, which nothing read after the takeover. Catalog uploads and open voids were affected alike.

**Fix.** A takeover that changes `backup_url` first copies the missing documents from the location that it replaces (`DocumentMigration`). If it cannot list that
location, it says so and continues, because a lost bucket is the other reason for `--set`. Writing each copy to both locations was rejected, since the previous one
may be gone, and would then block every statement.

**Two changes.** The first fix knew only the latest location, and lost what only an intermediate one had. The topology now lists all previous ones in `backup_previous_urls`,
and every takeover reads them. Nodes of earlier releases ignore that setting. `reclaim` writes a backup, and then clears it.

**Cost.** Such a takeover lists both locations, which takes 20 s if a bucket does not answer.

**Test.** `TakeOverCommandTest`.
