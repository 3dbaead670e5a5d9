# Multi-day serving tables

## Problem

A large advertiser's report over a month read the same keys in each of 30 tables. [One run](serving-scans.md#spans-and-larger-budgets) had suggested that tables of 8 days with twice the rollups save a third of the scans' CPU time.
They were not built, because a correction of one day would have invalidated eight.

## Design

A multi-day table is a cache over the day tables, and only its holders know of it. A scan first confirms day tables as before. The holder then replaces those whose digests the multi-day table has, day by day, if its estimate of
the rows is lower. So no message changed, and corrections, splits and losses need no new rule. The jobs that build, verify and copy a day's table do the same for it, with day tables as the parts of a join.

| Option | Outcome |
|---|---|
| Replace the day tables | Rejected by reasoning. It would take fewer bytes than today, but a reseal would need the shards for eight days, and dashboards of one day would read eight days' keys. |
| Use it only if all eight digests match | Matching by day is no more code, since a read already had ranges. |
| Each holder joins and checks its own copy | No messages at all, but two or three builds, and no second node would verify it. |
| Buckets too | Not tried. Smaller advertisers have half of the events and, by the model, a fifth of the cost. |

## Measured

Other work shared the cores, with load averages of 50 to 300. **Variants therefore ran side by side,** on the same queries. Counts of rows vary by 2% between runs, because searches race.

**The slice,** 37M events of every 70th campaign and publisher on 4 shards, with 16 partitions. 24 of its 35 days had multi-day tables. There were 1,500 queries of each class, and all answers were equal.

| Multi-day tables | Tables' bytes per event | Ad hoc: rows; CPU ms of report threads; of all | Dashboards |
|---|---|---|---|
| None | 50 | 4.55M; 82.0; 113 | 83,000; 3.8; 11.0 |
| Partitions | 78 | 3.49M; 74.3; 106 | 71,000; 3.8; 11.3 |
| Partitions and summaries (chosen) | 95 | 3.39M; 71.1; 103 | 64,000; 3.7; 10.9 |
| An earlier pair: none; chosen | | 80.9 and 73.1 of report threads | 6.0 and 6.2 |

**The mix takes 0.89 to 0.94 of its report threads' time, and 0.94 to 1.00 of all CPU time.** Joining, verifying and copying took 2.6 µs for each event of the slice, or 3.7 for each in such a table. The day tables took 3.75.

**One partition,** on one node: 32 days of 750,000 events of every 50th campaign and 150th publisher, at production's density. These are the 445 ad hoc queries and 392 dashboards that read publishers or placements.
This benchmark has only one kind of table at a time, so it lacks the holder's choice. It ran once, and did not compare answers.

| Days; budget | Bytes per event of one copy | Build µs | Ad hoc CPU ms | Dashboards |
|---|---|---|---|---|
| 1; 6 | 12.7 | 1.3 | 38.2 | 4.2 |
| 1; 12 | 19.8 | 1.7 | 34.2 | 4.1 |
| 8; 6 | 11.5 | 1.3 | 31.7 | 4.5 |
| 8; 12 (chosen, beside the first row) | 16.9 | 1.8 | 29.3 | 3.5 |

So scans gain 23%, not a third. **Every option saves about 1.4% for each further byte per event and copy.** With only 16 days, where few ranges cover a whole table, 8 days gained 17% and the larger budget alone 15%.

**Budgets,** in the slice, as multiples of the day tables':

| | None | 1 | 2 | 4 |
|---|---|---|---|---|
| Further bytes per event | 0 | 34 | 53 | 91 |
| Ad hoc rows | 4.69M | 3.71M | 3.45M | 3.08M |
| Dashboards' rows | 75,000 | 60,000 | 57,000 | 55,000 |

Partitions got 2, and summaries 1, which reads as few rows as 2 for both in 45 bytes.

## Storage

The plan allowed 60 bytes per event for all derived data, and 40 once closed days had given up the shards' cubes. Cubes (35) and day tables (40 to 50) already exceed that, and the cubes stay, because they answer omitted dimensions and
the fallback. Multi-day tables add 45 bytes for each event of a large advertiser. Those have 48% of the workload's events, so the mean is 22, and only the last 32 to 40 days count.
They are therefore the first to go when a disk fills, and `serving_span_days=1` trades a quarter of the scans' time for that space.

## What failed

| Idea | Outcome |
|---|---|
| Join only slots whose day has under three keys for four events | Sparse tables gained nothing on one node at an equal budget. In the slice, this rule kept 41 of 53 bytes and lost half of the gain (4.04M rows). A sparse partition's smaller rollups repeat although its base does not, and it reads the most rows for each event. Withdrawn. |
| Estimate every day's table, and read a range's partial days from their own tables | 3.5% fewer ad hoc rows, but the estimates alone had taken 3.4% of the CPU time. One typical day stands for all. |
| More weight for ad hoc reports among a multi-day partition's rollups | 8% fewer ad hoc rows, and 50% more for dashboards |
| Comparing consecutive runs | They showed 81 and 53 ms, a gain of a third. The other threads' time had fallen as much, so it was mostly the machine's load. |

## Dashboards that filter by campaign

At full size, a dashboard by placement with a campaign filter read up to 334M rows of tables. A sparse partition's rollup by placement and campaign is hardly smaller than its base, so it was not chosen, although a filter skips most of it.
These are thousands of rows on one such partition: 16 days of 330,000 events, with 100 campaigns. CPU times differed by less than their noise.

| | Filtered dashboards | Other dashboards | Ad hoc |
|---|---|---|---|
| Before | 390 | 143 | 1,352 |
| The base's leaves by ad too | 216 | 151 | 1,422 |
| A third of the bands in all rollups | 146 | 156 | 1,503 |
| A third of the bands in rollups with up to three axes | 297 | 143 | 1,366 |
| Those rollups by campaign count 0.3 of their cost | 214 | 150 | 1,372 |
| The last two (chosen) | 134 | 150 | 1,386 |

That is neutral for the mix, and shortens the dashboards' tail. The greedy choice is not stable: in 8-day tables at a budget of 6, the same change read 267 instead of 126, and 51 at the budget of 12 that they have.

Advertisers whose zone has the days of UTC now get daily rollups too; an offset of 0 had meant "unknown". That gain was not measured again. Without a zone they still get none, since [a wrong guess costs a third more](serving-scans.md#measured).

## Disk reads

The slice's first limit of the page cache occupied all other memory of the machine. It could not leave the 100 to 300 MB that are production's share, and no one else could use the machine.
Now each process evicts its own files in a cycle, at the pace of its reads. `fincore` showed 164 to 228 MiB for a limit of 200. It evicts hot pages too, so the kernel would read less.

With 130 MiB for the 3.5 GB of tables above, which is about production's share, 100 queries of each class read the following from disk. These are single runs, and the one without multi-day tables was not finished.

| | Dashboard | Ad hoc query | Its CPU ms of report threads |
|---|---|---|---|
| With prefetching of whole leaves | 0.95 MB | 16.6 MB, or 6.7 bytes for each row | 93 |
| With page faults alone | 1.02 MB | 18.2 MB | 165 |

So prefetching wastes nothing measurable. A row has about 4 bytes in its blocks, so such a cache saves almost no reads.

## Yielding to reports

After a split with a zone lost, four new 4-core nodes had about 180 pending tables each, and reports paused for 15 s. Such a node ran up to five threads of normal priority for tables. While small reports would wait 100 ms, it now runs three:
one for each lane, and one for exports. 24 simulator seeds converged with that condition forced. Its effect on the pause was not measured.

## What stands in the way

| Target | Obstacle |
|---|---|
| A seventh of the CPU time | In the slice, reading leaves and finishing their groups is under half of the CPU time; the rest is messages, planning and results. Larger budgets cut rows slowly: four times the budget leaves 83% of them. |
| 1.5 GB/s of disk reads | Missed by the model. The 600 cores [modelled](serving-scans.md#cores-in-production) for the largest advertiser's ad hoc queries read 60 billion rows a second. Three quarters of those at 6.7 bytes are 6 GB/s on each of 48 machines. The format would have to read a quarter of the rows, or the cache hold most of them. |
| 40 bytes per event of derived data | See [Storage](#storage). |

## The released slice

Commit 77449e39, seed 48211, with the command of [docs/serving-format.md](../docs/serving-format.md#the-slice-at-productions-density), on an otherwise idle machine.
0.3.0 took 3.6 times the CPU time of the mix, and 5.1 times on report threads. Before multi-day tables and the cheaper calls, with another seed, it was 2.8 and 4.0. Tables grew from 48 to 92 bytes per event.
A seventh would be 20 CPU ms a report, and the mix takes 40, of which 20 are outside the report threads. So even free scans would only just meet the target in a slice this small.
