# A restore lost the audit of a retired site

**Found by** an independent test of the operator's tools, run by a model. After `retire-site` and a restore, statements got 409 `unaudited_ranges`.

**Cause.** The retirement waited for a backup, and then for the audit. So the backup lacked the audit's result, and the log that could repeat it was gone.

**Fix.** After the audit, a retirement or recovery backs up one shard before it removes the group. Every backup has all documents.

**Cost.** One incremental backup for each removed group.

**Test.** `RetirementBackupTest`.
