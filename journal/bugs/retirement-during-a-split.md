# A retirement during a split backed its audit up in the parent only

**Found by** reading, during an independent test of the operator's tools, run by a model.

**Cause.** The command backed up the first active shard. The split could then end on the children's earlier backups, and a restore from those lacked the audit
of a log that no longer exists.

**Fix.** The command also backs up that shard's children, at the cost of two incremental backups.

**Test.** `RetirementBackupTest`, with `duringSplit`.
