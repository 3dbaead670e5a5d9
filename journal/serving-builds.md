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
| Priority | Normal for the newest ranges and for one further thread, and low for the others | All normal, at first: a backlog then took the cores of reports. All low: an overload would starve its own cure. |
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

## Halving the builds

An event was built four times at 4 to 7 µs, against 12 µs for its whole life. The profile had no single hot spot: each rollup took all of its parent's rows through two levels of cuts and a sort, although
it has a third to a hundredth of their entries. The loops over a row's five words also took longer to start than to run.

One thread built the same input with the old and new code side by side, three times each, on a busy machine. Cells are the median CPU ns per event, for staging, building and verifying together. The files had the same sizes.

| Input | Before | After | Joined from eight parts, with their fingerprints (one run) |
|---|---|---|---|
| A partition's two minutes, 0.55M events | 1,730 | 1,050 | 1,120 |
| A bucket's two minutes, 0.64M events | 2,160 | 1,360 | 1,570 |
| A summary's two minutes, 3.2M events | 1,400 | 685 | 705 |
| A slice's day, 8M events | 2,790 | 1,670 | 1,350, with half the budget for rollups |

| Change | Its own gain, in single runs |
|---|---|
| Sum each rollup in a hash table first; cut by a table of codes; work on columns. These were made together. | Building 1,685 to 900 ns for the partition, and 3,210 to 1,540 for the day |
| A radix sort of a tile's keys | About 900 to 720 ns for the partition; nothing for the day |
| Exports prefetch their values from the dictionary | The buckets of a shard's 6M events: 374 to 281 ns |
| That, and fingerprints that do not divide the rows | All fingerprints: 547 to 336 ns |
| Flushes sum the digests of open days; a seal's verification returns its digests | Each saves a pass of about 100 ns on three replicas. The flush's added cost was not measured. |
| Joins read their parts instead of the shards | Two reads of the shards, 780 ns, become 100 to 360 ns, of which staging took 70 to 190 anyway |

By these figures, weighted as the workload is, a first range costs about 2.3 µs, each join 1.6, and a sealed day about 2: **7.5 µs in an event's life, where it was about 15.** That still leaves too little of the 12 µs.
What remains is diffuse. A base costs about 300 ns, the other rollups as much again or twice that, and the dictionaries, staging and verification 100 to 200 each.

Two further savings were rejected by reasoning. One level of ranges less would save 1.6 µs, or under one core at production's mean rate, and would more than double the tables that a report of open days reads.
Smaller cubes on the shards would save part of sealing, but they answer the reports of omitted dimensions, which must not get slower.

## One shard

`bin/benchmark serving-tables --shards` compared tables with the stores' cubes of the same events. Cells are mean CPU ms, from single runs with equal answers.

| Data | Shards | Dashboards: tables; shards | Ad hoc |
|---|---|---|---|
| 1M events a day, smaller advertisers | 1 | 2.0; 1.9 | 6.1; 5.9 |
| The largest advertiser | 1 | 8.0; 8.7 | 35; 33 |
| The same two | 3 | 1.9; 4.8 and 7.6; 26 | 6.9; 14 and 31; 74 |
| A slice with production's events for each key | 1 | 2.7; 5.7 | 25; 40 |

With one shard, tables gain only where keys repeat often. Its threshold is therefore 100M events a day instead of 1M. That lies between the two measured densities; the crossing itself was not measured.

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
