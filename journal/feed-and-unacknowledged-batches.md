# Open: the change feed and batches that only some nodes have

**Found by** an independent test of the core, run by a model.

**A batch disappears unlisted.** An unacknowledged batch on one site disk is mirrored, listed and fetched. The shard is killed before its flush, and that disk is lost. Reports lose the events, and a copy keeps them,
because a cursor describes only the rows that were saved before its cutoff.

**A position cannot be met.** The feed's `min_watermark` is the union of the shards' coverages, and each shard must contain all of it. If one shard lacks a batch, every refetch gets 503: while its site is cut off,
or forever if the batch was unacknowledged and its only disk is lost.

No fix was built.

| Option | Result, by reasoning |
|---|---|
| List each listed hour again | A refetch can also read a batch that arrived after the listing, in any hour. |
| Mirror only batches that two site nodes store | Ends the first case and the permanent form of the second. But the last node of a group must still be mirrored before the group is declared lost. |
| Return the intersection of the coverages | A refetch can then read a replica that lacks a listed, unacknowledged batch, which is not listed again. |
| A position for each hash range | Ends the second case. It needs a new form of `min_watermark`. |

**Tests.** `ChangeFeedTest.listsAnUnacknowledgedEventThatHasDisappeared` and `returnsAPositionThatEveryShardHas` are expected to fail.
