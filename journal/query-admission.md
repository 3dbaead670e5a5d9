# Admission control

**Problem.** At five times capacity, 80% of capacity must remain useful, refusals must take under 50 ms,
and one advertiser's flood may at most double the others' p99.

**Design.** Only a replica knows a query's cost, so it decides. It has queues for planning, small, large
and background tasks, serves advertisers by surplus round robin, and refuses when estimated cost times
the recently measured time per cost predicts too long a wait. Independent decisions of N shards could
waste most work. They do not, because under overload an admitted task is still queued when another
shard's refusal cancels it.

Fair queuing by virtual finish time was rejected on paper: a stream of cheap queries from new advertisers
barely advances virtual time, which starves an admitted expensive query.

**Measurements.** `OverloadTest` with `-Doverload.durationMs=20000`: Poisson arrivals, 40 ms of CPU per
shard, two threads per node. Time and CPU are simulated, so the CPU cost of a refusal is not included.

| Load | One advertiser | 3,000 advertisers |
|---|---|---|
| 90% of capacity, 2 shards | no refusal, p99 287 ms | no refusal, p99 208 ms |
| 500%, 4 shards | 99.3% goodput, p99 1.1 s | 98.6% goodput, p99 3.5 s |

The slowest refusal took 12 ms.

**The first version failed the flood test.** The others' p99 is about 80 ms without a flood.

| Version | Flood of 40 ms queries | Flood of 2 s queries |
|---|---|---|
| Replicas report their whole backlog; an advertiser may always hold half of the slots | 356 ms | 1,020 ms |
| Replicas report only what a newcomer competes with; an advertiser gets further slots only while threads are idle | 122 ms | 122 ms |

The likely main cause was routing: the flood's backlog, which other queries overtake anyway, dominated
the reported load and sent them all to the same replica. The two changes were not measured separately.

**Open.** The 3.5 s p99 exceeds the 2 s queue limit, probably because the calibration starts too low.
Overload has not been measured on real processes.
