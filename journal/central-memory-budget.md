# Central nodes ran out of memory

**Found by** the project's [history check](history-check.md): in two of five runs with 1 GB heaps, two replicas of a shard that was being split stopped together.

**Cause.** About twenty places each took a fraction of the heap, and the fractions added up to about three heaps. Several users had no limit in bytes.
With the failing seed, 1610236987904076699, the unchanged release made 88 full collections, and one node still had 1,015 of 1,024 MB in use after one. Its dump had 737 MB
of reachable objects, and up to 141 MB of unused space in G1's regions for large arrays.

| Owner | MB | Why it had no limit |
|---|---|---|
| 11 memtables, instead of 2 | About 330 | Each snapshot pinned those of its start. So did every compaction, sealing and archive job, through a lambda that needed only the files. |
| Mirrored batches | About 165 | Fetch windows counted compressed bytes, and splitting decompresses them. |
| Idle arrays of the engine | 64 | They came on top of the engine's share. |
| Batches waiting for folds | About 45 | Decoded batches were counted in rows. |

**Fix.** `MemoryBudget` divides 85% of the heap into fixed parts, which [Capacity](../docs/capacity.md#memory) lists. No part borrows, so none can deadlock another.

- Snapshots that stay open pin at most half of the memtables' part. Beyond that, a reader waits for a flush and pins only files. Exports, asynchronous reports and the source of a row repair always do.
- Folds count encoded and decoded bytes, and requests shrink with the number of mirrors. Mirrors size their windows by the measured expansion.
- A coordinator refuses the largest merges beyond its part. They used to wait, each holding its first round. A replica likewise bounds results that were not read yet.
- One query's plan and result no longer compete in the quota, which had refused a query on an idle node as if others held the memory.

| Alternative | Why not |
|---|---|
| Refuse new snapshots while pinned memtables are over the limit | One export of two hours would lock out every query. |
| Let folds wait for all pins | Two replicas that repair each other would deadlock. Only snapshots of one short task can delay folds. |
| Answer from the last flush without waiting | Callers rely on a snapshot having every completed fold. |
| One pool for all queries' memory | A query's merge would compete with its own scan on the same node, and slow downloads with both. |

**Cost.** It follows from the sizes, and was not benchmarked. Most parts are a third or a quarter of the old shares, so small heaps flush more often, and large reports need more passes and rounds.
A synchronous result may take 6% of the heap, where one shard's part could take 25%. A day's dictionary merge may take 6% instead of 50%, or the day stays unsealed; at the old limit, the
cube build that follows could have needed more than the rest of the heap. `store_memtable_rows` and `mirror_cache_size` can no longer exceed their parts.

**Tests.** `SnapshotMemoryTest`, `StoreStateTest`, `FoldQueueTest`, `LargeResultTest`, `ResultMemoryTest`, `QueryMemoryTest`, and `ArchitectureTest` for the sum and for shares outside the budget.

## Runs of the history check

All had 14 cores of a busy machine, 6 GiB of disk, and no transparent huge pages after the second. Their rates saturated the cores. The answers of stopped runs were not checked.

| Code | Seed | Heap, sites, events/s | Outcome |
|---|---|---|---|
| 0.2.0 | 1610236987904076699 | 1 GB, 3, 300,000 | Stopped after a minute, because other work had taken the machine's memory. |
| 0.2.0 | The same | The same | The dump above. Stopped after 3 minutes; no node had exited yet. |
| Budget | The same | The same | No full collection. Stopped after 3 minutes, during the split, at the limit of the disk. |
| Budget | 2619798662433140041 | 1 GB, 2, 200,000 | No full collection. Stopped after 4 minutes, at the limit of the disk. |

The following runs used the command of [the history check](history-check.md#long-runs-on-one-machine-before-release-040) on a shared 32-core machine, with the data on a memory file system and no transparent huge pages.
From the third on, the checker had a heap of 4 GB, and the archive and backups were on a disk. No node ran out of memory in any of them.

| Code | Seed | Heap, events/s | Outcome |
|---|---|---|---|
| 2d82d053 | 1610236987904076699 | 1 GB, 300,000 | Stopped after 5 minutes, during the split, because the machine's memory ran low. |
| The same | 2619798662433140041 | The same | Stopped after a minute, to limit the checker's heap. |
| The same | The same | The same | **Passed**: 33.6M events, 27 faults and 2,271 answers. |
| With the fixes of [statements](bugs/statement-during-backfill.md), [timeouts](bugs/flood-timeouts.md) and [row repairs](bugs/stalled-row-repair.md) | 1610236987904076699 | The same | **Passed**, with a statement while four nodes were down. |
| The same | The same | 512 MB, 100,000 | **Passed**: 15.9M events, and statements while four nodes were down. |
| 5b303a04 | 1610236987904076699 | 1 GB, 300,000 | **Passed**: 33.6M events. The statement with nodes down took 81 s. |
| The same | 2619798662433140041 | The same | **Failed**: no statement within 300 s, at a load average of 100 to 150 from other work. The log audit, which has a low priority, did not catch up. |
| 9cbb1460 | 1610236987904076699 | The same | **Passed**: 36.0M events; that statement took 156 s. |
| The same | 2619798662433140041 | The same | **Passed**: 36.3M events; 94 s. |
| The same | 1610236987904076699 | The same | **Passed**: 31.9M events; 45 s. |
| The same | 2619798662433140041 | The same | **Passed**: 36.2M events; 95 s. |
| The same | 1610236987904076699 | The same | **Passed**: 33.1M events; 73 s. |
| 737cbc88 | 1610236987904076699 | The same | **Passed**: 47.5M events; 122 s, and 21 s for the statement with paused nodes and a cut link. |
