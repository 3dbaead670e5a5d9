# A new split damaged the backups of a cancelled one

**Found by** an independent test of the operator's tools, run by a model. `backup verify` exited with 1 until `backup reclaim`.

**Cause.** The new children reuse the node names, and so the chunk directories. The pruner read only its own shard's manifests.

**Fix.** It also keeps the chunks of its author's backups of other shards.

**Cost.** Each pruning has one more listing, and reads those manifests until `reclaim` deletes them.

**Test.** `DocumentCopiesTest.prunerKeepsTheChunksOfAnotherShardWithTheSameAuthor`.
