# When to build cubes

## Problem

Release 0.1.0 merged rollups from rollups. A cube is built from raw rows, at about 0.3 µs per row with narrow rollups only, and
1 to 2 µs with base tables and a day's budget. So every merge is expensive, while every further partition slows queries.

The first policy kept the tiers of 0.1.0, and rebuilt a closed day whenever it was idle for 20 s with 1/512 of its rows outside the largest partition.
A review found these faults:

- A correction of 0.2% with a pause after it rebuilt the day, at 512 times its own cost.
- A day that never paused was never built, and neither was one that became idle before it closed.
- Day builds and purges could take every worker, and a waiting purge blocked its day's merges.
- Waiting builds counted as backlog, so a 0.1.0 store with 512 partitions would have stopped folding at its upgrade.
- The build after a purge of archived rows used compaction's threads to wait for object storage.

## Model

`options/cube_tiers.py` models a shard at 29,000 events/s with 2% late events. **None of this table is measured.** It interpolates the sizes of eight
rollups of the largest advertiser, assumes that a partition has a rollup of about a tenth of its events (0.3 for a whole day), and ignores the skipping of tree nodes.
Query costs are for the last 48 hours, relative to two closed days. Build costs are per replica, with the rewrite of small flushes and the closed day's build.

| Traffic in a partition of each tier | Build at the day's end | Builds per row | µs per event | Partitions per query | Dashboards: mean, worst time of day | Ad hoc |
|---|---|---|---|---|---|---|
| 1 min, 5 min | No | 3.0 | 2.4 | 589 | 54.0, 54.5 | 4.6 |
| 1 min, 5 min, then times 4 | No | 6.8 | 5.8 | 24 | 4.9, 6.1 | 2.1 |
| 1 min, 5 min, then times 8 | No | 4.9 | 3.8 | 34 | 8.0, 9.9 | 2.7 |
| 1 min, 5 min, 80 min | No | 4.0 | 3.2 | 56 | 17.4, 18.3 | 3.3 |
| 1 min, 5 min, 160 min | No | 4.0 | 3.2 | 46 | 11.9, 13.3 | 2.9 |
| Flush each 1 min, 5 min, 80 min | No | 4.0 | 2.9 | 56 | 17.4, 18.3 | 3.3 |
| Flush each 5 min, 80 min | No | 3.0 | 2.6 | 54 | 17.5, 18.4 | 3.3 |
| 1 min, 5 min | Yes | 4.0 | 3.9 | 158 | 15.0, 27.8 | 2.0 |
| 1 min, 5 min, then times 4 | Yes | 7.8 | 7.3 | 21 | 3.6, 5.2 | 1.5 |
| 1 min, 5 min, then times 8 | Yes | 5.9 | 5.3 | 24 | 4.0, 5.9 | 1.5 |
| 1 min, 5 min, 80 min | Yes | 5.0 | 4.7 | 31 | 6.3, 10.3 | 1.6 |
| 1 min, 5 min, 160 min | Yes | 5.0 | 4.7 | 34 | 5.4, 8.5 | 1.6 |
| Flush each 1 min, 5 min, 80 min | Yes | 5.0 | 4.4 | 31 | 6.3, 10.3 | 1.6 |
| Flush each 5 min, 80 min | Yes | 4.0 | 4.1 | 29 | 6.3, 10.4 | 1.6 |

A first version of the model had a sharp limit for the budget. It favored a single tier of 90 minutes, at 3.8 for dashboards, beside 8.8 for 60 minutes. That was one
rollup crossing the limit, so the limit is now gradual.

## Decisions

**Tiers of eight, and a build at the day's end.** That build halves the cost of recent queries for 1.5 µs per event. On three replicas
1 µs per event is 0.09 cores, where a shard's queries take tens of cores. Tiers of four gain another tenth for 2 µs. No policy reaches the goal of
three for the largest advertiser's dashboards: what remains is the rollups that small partitions lack, and the late rows.

**The wait before a day build is inversely proportional to the rows that it adds.** A row outside the day's cube costs queries an estimated 3 ns per second
(20 queries/s, each reading 2% of such rows at 8 ns), and a build 1 to 2 µs per row of the day. Building when the two are equal gives a period of 300 to 700 s, times the
ratio of the day to the new rows. The wait starts again only when the day has grown by 1/512, so a trickle cannot postpone the build forever. A steady
trickle of any rate then rebuilds a closed day at most once in 512 periods, or 43 hours. A restart starts the wait again.

**Flushes stay 10 s apart.** Flushing less often would spare production's segments their one rewrite:

| Flush every | Saves, µs per event | Segments per day | Largest advertiser's mean rows without a cube |
|---|---|---|---|
| 10 s | | 300 | 300,000 |
| 1 minute | 0.24 of 5.3 | 1,440 | 300,000 |
| 5 minutes | 0.54 of 5.3 | 290 | 1.3M |

With one minute, a node has 50,000 segments after 35 days and exhausts its memory mappings after 45. Every commit writes all their names, and every raw scan visits them.
With five minutes the model's mean query is no slower, but each memtable takes 950 MB, a crash repeats five minutes of folding, and a narrow
report on today reads four times as many raw rows.
Longer intervals become useful once closed days are rewritten into a few files.

**Sections without a base table always get four standard rollups,** if these are five times smaller than the raw rows. Under the budget of 0.2 rows per event alone, an advertiser with
101,000 impressions lost the rollups by publisher and by campaign and country that 0.1.0 gave it. A budget of 0.35 restored the first, and even 1.0 did not restore the second.

## A small installation

`bin/benchmark run --events 20000000 --event-rate 300000 --seconds 15 --warmup-seconds 3` (seed 77123) ran on two sites and one shard of a 32-core machine,
alternating with release 0.1.0. The table has the medians and ranges of three runs. No checked answer was wrong. The second column has the other changes of 0.2.0 too.

| | 0.1.0 | With cubes |
|---|---|---|
| Backfill, events per CPU second | 88,000 (82,800–89,400) | **72,000** (71,000–72,600) |
| CPU seconds of the replicas' background threads | 17 (16–17) | **58** (56–58) |
| CPU seconds of their fold threads | 50 (40–53) | 43 (41–55) |
| Mix p99, ms | 42 (37–47) | **78** (67–81) |
| Dashboard p99, ms | 34 (29–36) | 34 (33–38) |
| Largest advertiser's ad hoc p50, ms | 14 (14–17) | **25** (24–29) |
| Its slowest of 52, ms | 102 (99–106) | **305** (257–406) |
| Rollup bytes per event | 3.6 | 2.2 |
| Raw bytes per event, now with the time of saving | 27.7 | 30.6 |

So this size **misses** the goal of losing nothing. Builds account for most of the additional CPU time: background work takes 0.74 µs per row and replica instead of 0.22.
Storing the time of saving did not slow folding by more than the runs differ. Neither the builds nor the ad hoc queries were profiled. Days have 570,000 rows here, too few for base tables.
