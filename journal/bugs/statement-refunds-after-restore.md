# After a restore, a statement refunded what its predecessor had billed

**Found by** an independent test of the operator's tools, run by a model. A statement billed 600 events that were newer than the backup. After a restore with their site cut off, its successor had an adjustment of -600.

**Cause.** The gate excuses a cut-off site if the period is closed, and assumed that a shard never loses batches. Statements are restored even if they are newer than the store.

**Fix.** Each statement has a document with the batches that it may have read (`ReadPosition`). Its successor gets 503 until the replicas have those of the cut-off sites, or the
sites are declared lost. The position is kept by shard, because a cut can leave a batch in only some shards, and requiring it of all would block statements without any restore.

**Cost.** One small document for each statement. Statements of release 0.2.0 and earlier have none, so their direct successors are not protected.

**Test.** `ChangeRecoveryTest.statementWaitsForWhatItsPredecessorBilledFromACutOffSite`.
