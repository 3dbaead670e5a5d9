# The cost of a report's calls to the shards

[docs/serving-reports.md](../docs/serving-reports.md) describes the result. This continues [the path of a report](serving-routing.md).

## Problem

In the [fourth full-size run](full-size-runs.md) a dashboard took about 100 CPU ms of query threads and 20 of event loops and network threads, although tables had nearly all its days.
At 5,000 dashboards a second, 384 cores allow about 40. Most of it was spent on the 16 shards: each decoded JSON, started several jobs, and scanned the raw rows of its memtables, twice for a top-N.

## Choices

**Reports of unchanged sealed days call no shard.**

| Where the coordinator learns that a shard has no delta | Outcome |
|---|---|
| From the probes of all nodes | Not built: an idle cluster would compute statuses for every coordinator, and a probe pins no snapshot. |
| **From the first calls of other reports** | Chosen. The status and the watermarks come from one snapshot, and subtrees sum them. |

A report skips all shards or none. Events are sharded by their IDs, so a bucket's late rows are soon on every shard. Any memtable that overlaps a day marks all its buckets, which spares a pass over its sections.

**Reports share rollups of a memtable.** Flushed segments get a provisional cube, so the memtables held most raw rows of the largest advertiser. A section only grows, so the sums of its first rows are valid for every
later snapshot. A report extends them, rather than the fold, so ingest without reports pays nothing. Each of a shard's replicas builds its own.

The first version summed a whole section for its first report, on one thread, which raised p99 on one shard. Now the third report starts, and each adds at most 32,768 rows. These are the five largest advertisers' dashboards
on one growing memtable of ten steps, from one run on a busy machine:

| Events / reports per step | No rollups, query CPU ms / p99 ms | Whole sections | Bounded extensions |
|---|---|---|---|
| 94,000 / 4 | 3.9 / 27 | 3.5 / 37 | 3.0 / 25 |
| 94,000 / 50 | 4.0 / 39 | 1.9 / 35 | 1.9 / 32 |
| 300,000 / 9 | 7.4 / 44 | 6.6 / 86 | 5.7 / 32 |

**A shard keeps a top-N's groups** if they are at most a thirty-second of its rows. Materializing more groups costs more than the second scan.

**The first call is one job,** and its messages have a binary encoding that is derived from their records. Decoding the query's JSON alone was 13% of the event loops' time.

**Zones.** A node in another zone counts as 25 ms and one round trip slower, so load and failures still override the preference. Buckets have three copies in a cluster with zones. Partitions keep two, because they are most of the bytes.

**The fallback yields to rebuilds.** While a node builds tables of sealed days, large complex reports read its shard on idle cores, and admission refuses their excess. Dashboards keep their priority, because the shards' cubes answer them.
This has a unit test, and no measurement.

## Measured

One JVM ran 48 nodes in 16 shards, with TLS sockets, on 5 cores of a busy machine. The data was 10 million generated events of 10 days, with open-day tables and 64 partitions for the largest advertiser.
Another 3.5 million followed the cutoff, a fifth of them in memtables. Three clients sent the generator's dashboards, and the CPU time of the idle cluster is subtracted. All answers of both builds were equal.

| Dashboards | Share | CPU ms before | After | kB between nodes before | After |
|---|---|---|---|---|---|
| Small advertisers, sealed days | 7% | 26 | 6 | 60 | 8 |
| Small advertisers, with an open day | 45% | 61 | 31 | 82 | 46 |
| Small advertisers, by publisher or placement | 4% | 72 | 54 | 350 | 305 |
| Second to fifth largest, sealed days | 3% | 28 | 6 | 54 | 12 |
| The same, with an open day | 14% | 77 | 46 | 208 | 172 |
| The same, by publisher or placement | 1% | 220 | 120 | 1,456 | 1,341 |
| Largest advertiser, sealed days | 3% | 45 | 20 | 131 | 84 |
| The same, with an open day | 21% | 142 | 73 | 334 | 296 |
| The same, by publisher or placement | 2% | 552 | 369 | 2,563 | 2,384 |
| Mean | | 89 | 48 | 232 | 190 |

Both builds warmed up for a fixed time, in which the earlier one ran a quarter as many reports, so the gain is overstated. A later build had a mean of 60 while the machine was busier.
The nodes share their cores and caches, and the compiler was still active, so a real node should be faster. The newest rows did not change, which favors the memtables' rollups. The segments were too small for provisional cubes,
which does not. The other changes were not measured one by one.

In the simulator, with zones 40 ms apart, dashboards on buckets and summaries took under 20 ms longer, and those on partitions at most two round trips. With a zone paused, no report took 2 s.

## Not built

| Option | Why not |
|---|---|
| Shards push their newest rows to the holders | By a model, about 2.5 cores at 1.5 million events a second, to save about 11 ms on a third of the dashboards. That pays from about 700 dashboards a second, and makes today's numbers 500 ms older. Without it, a small report that includes today costs in proportion to the number of shards. |
| Network threads run the event loop's tasks | It saved no CPU time [at the sites](site-hand-offs.md). |
| Request threads refuse from a cached headroom | Each of 48 coordinators sees a flow too rarely. In a replay at full size, refusals took 32 ms at p99. |
| Open-day tables for reports of all advertisers | A third of their time is planning 3,000 sections in each partition, which the rows after the cutoff would still need. |

The remaining profile is flat. A call to a shard costs about equally on the event loop, the query threads and the network threads, and a fifth to a quarter of it is waking threads.
