# Building serving tables at scale

## Problem

The first builds took 44 µs per event on 16 simulated shards. Each partition read all of its advertiser's rows twice, a node worked on one table at a time on idle cores, and a build kept five
dense copies of its rows on one thread. A production day of the largest advertiser, 12 billion events, was out of reach. The prototype needed 0.6 µs per event from coded rows.

All figures are from single runs, on machines with a load average of 40 to 200, or whose hosts took 10% of their time. Differences below a quarter are not established.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| One read for all partitions | The replica splits a chunk, and keeps the other pages in a file until each is fetched once. A miss reads again, so the protocol stays stateless. | A push to all builders: one slow builder holds back 63. |
| Verification | Other replicas return a fingerprint, 16 bytes per advertiser and page. | Sending the rows again, which checks no more |
| A summary's input | The shards' rows, summed in each chunk | The partitions' rollups. In production a partition has 2M events in a quarter hour, which sum to about 1M keys, no fewer than a shard's chunks give. It would also chain two builds. |
| A summary's size | One part by campaign for every 16 partitions | One for every 4: each part repeats all groups that have no campaign. |
| Temporary space | Rows stay bit-packed until a part of the tiles' grid is small enough to be dense. Threads share the parts, and their leaves are appended in any order. | Parallel passes over dense rows: still 200 bytes per row |
| Priority | Pools of normal priority, with half of the cores | Idle cores, which an overload takes away |
| Unions | One for the publishers of all buckets, with packed translations, renumbered lazily and prepared when a table arrives | One per bucket: by calculation 1.2 GB on a node whose cache has 0.3 |
| Values that rarely repeat | The table is built again without that dimension | Keeping it: page URLs took 53 bytes per event, and their reports were refused anyway |
| Declared fields | The types and amounts that the rows have, so that no schema can be out of date | Declared dimensions in the base: independent ones leave a key for each event |

## Measured

| Run | CPU µs per event | Bytes per event in all copies |
|---|---|---|
| Before: 16 simulated shards; 4 real ones | 44 | 68 |
| 12 machines, 625M events, not quite finished, when the base counted against the rollups' budget | About 3 | About 20 |
| 48 machines, 30 days of 71M events, some built twice | 4.0 to build, verify and prepare; 1.8 to index and export | About 40 |
| The slice of 15.6M events, in one JVM | 5.1 | 52 |

The first three rows have other data and machines, so the changes' own gains are not separated. On 48 machines the pending tables followed the seals closely: fewer than three days' worth in each
sample during the load. **The aim of 2 to 3 µs is missed.** Half of a builder's time goes to the rollups besides the base, each of which takes about eleven passes over its parent. A quarter of an export is cache
misses in the store's dictionary.

One table of 34M events at production's density took 3.3 µs per event with 28 rollups, 0.15 to verify, and 10.3 bytes. Its temporary memory was about 52 bytes per row, by the process's peak resident size.
The machine was too busy to show the gain of its four threads. By extrapolation, the largest partition of a production day, 1.6 billion events, needs 90 CPU minutes and 80 GB.

### Budgets and spans

One node, the slice of every 100th campaign and publisher, 28 days, 1,500 dashboards and 600 ad hoc queries. Answers were not compared.

| Budget for rollups | Bytes per event | Build µs | Dashboards: mean; p99 CPU ms | Ad hoc |
|---|---|---|---|---|
| 4 | 10.9 | 1.6 | 3.9; 75 | 32; 303 |
| 8 | 17.0 | 2.1 | 2.6; 25 | 29; 307 |
| 16 | 29.1 | 2.8 | 2.1; 20 | 25; 299 |
| 8, in spans of 7 days | 14.4 | 3.1 | 3.0; 46 | 25; 254 |

Twice the bytes gain a sixth. Spans gain an eighth on ad hoc queries, lose as much on dashboards, and need a second build. **Neither was adopted.** The model expects 1.5 and 1.25 times in
production, whose rollups without inventory are far denser than a slice's, so this does not refute it. Hourly maxima and lowest amounts were not built.

### Harder data

The largest advertiser, 10 days of 500,000 events. These are the same queries on both kinds of data, without those that are left to the shards.

| Data | Bytes per event | Dashboards: plain; hard CPU ms | Ad hoc | Left to the shards: dashboards; ad hoc |
|---|---|---|---|---|
| Page URLs, on a million publishers, which are omitted too | 16.7 | 4.9; 3.5 | 16.6; 12.6 | 8%; 49% |
| Placements that never repeat | 19.5 | 5.3; 4.6 | 18.2; 21.7 | 2%; 31% |
| Independent dimensions, with a cache of 0.5 GB | 31.4 | 6.2; 14.2 | 18.5; 51.6 | 17%; 35% |

### Icebergs of partitions

A partition has about 1,500 publishers, too few for the former thresholds. With a partition's shape, its dashboards by publisher or placement read 0.96M rows instead of 1.40M, and took 12.1 ms instead of 14.4.
Top placements by day read a thirteenth as many. Those with a campaign filter lost a rollup, and read up to 1.9 times as many: nearly the whole base, because a partition has few tiles.

## What went wrong

- **The budget included the base,** so a summary at low density had no rollup at all. Excluding it is probably most of the difference between the runs on 12 and 48 machines.
- **One job for each thread used half a core** of four, because jobs wait for pages and disks. There are now four.
- **Preparing each table by itself** sorted all placements again, in a sixth of the build threads' time. Tables now wait 3 s for others.
- **Two large unions evicted each other.** With independent dimensions, the benchmark never finished. A large union now stays, and the reports that need a second one use the shards.
- **One day's tables failed for a whole run, and logged only at INFO.** A repeated failure is now a warning.
- **The slice benchmark stalls on a starved machine.** Every unmapping waits for all 1,600 threads of its JVM.

## What stands in the way

In the slice, a dashboard takes 39 CPU ms, of which 8 are on report threads. Event loops and the network take most of the rest, for the calls to 16 shards. So faster scans cannot bring that slice to a seventh of the release's
time; fewer messages can, or a larger slice. Disk reads under a small page cache were not measured.
