# Raw pages skipped events on a replica that lagged

**Found by** an independent test of the core, run by a model.

**Symptom.** When a later page of events, conflicts, revisions or repeated ids came from a replica that was behind, the listing omitted items or ended early, with status 200.

**Cause.** The cursor held only a place in the order. Nothing tied a page's snapshot to that of the first page.

**Fix.** The cursor also holds the batches that each shard had at the first page. A replica that lacks any refuses the page, and the coordinator tries the next one.
An export reads one snapshot, and the change feed's cursor already lists an hour again if a later page saw less, so neither had the fault.

| Alternative | Why not |
|---|---|
| The first page's watermark | A snapshot also has events after its watermark. |
| One log position for all shards | A batch of a site that is cut off may have reached only some shards, so paging would fail until the link returns. |

**Cost.** The cursor grows with the number of streams and shards. A page gets 503 while no reachable replica has caught up. Rows that a replica is still copying from a peer are
not in its coverage, so the cursor does not require them.

**Test.** `RawEventServiceTest.laterPagesAvoidReplicasThatLagBehindTheFirstPage`.
