# The rollup lattice

These rollups are those of release 0.1.0. [Cubes](cubes.md) replaced them.

## Problem

Dashboards should read few rows, but every rollup costs a hash aggregation on three replicas, and disk.
The figures are from `StoreBenchmark` at 14M events a day, which is 500M in 35 days.

## Options

| | First lattice | Second lattice |
|---|---|---|
| Required reduction against raw rows | 3 | 5 |
| Smallest parent that is rolled up | 256 rows | 256 for campaign and totals, else 8,192 |
| Wide pairs, such as campaign and publisher, tried from | 0.3–3M events per cell | 1–10M |
| Built after | every merge | a merge that fills a segment, or an idle day |
| Bytes per event | 9.3 | 4.5 |
| Share of background CPU | 68% | 52% |
| Large advertiser's dashboards: use a rollup; rows read per event | 95%; 0.071 | 96%; 0.063 |
| Other dashboards | 72%; 0.121 | 60%; 0.117 |

The first column is one day on an overloaded 2-core machine, and the second is two days on 32 cores, so
compare the sizes and not the times. The changes were measured only together.

The wrong guess was that more rollups mean fewer rows read. Halving their size left the rows read
unchanged in this benchmark. The dropped tables either belonged to advertisers whose raw rows take microseconds, or were
day cells of wide pairs, which a report by day outside UTC cannot use. One table of campaign, country and
device replaced several pairs.

That trimmed too much for a lower volume. At 300M events in 35 days, the large advertiser's dashboards fell
from 96% to 88% served, and the dashboard p99 of `EngineBenchmark` rose from 32 to 86 ms. Its month by day
in New York needs hour cells, and its 107,000 events an hour were below the threshold for publisher and
too few for the three-dimension table. So publisher is now tried from 50,000 events per cell, and campaign
with country is back. A test checks that both are kept at that volume; their cost and the p99 have not been
measured again. Hour cells of placement are still not built at that volume.

## Other decisions

- An attempt is skipped below a fixed number of events per cell, and abandoned once its output runs
  ahead of its row limit. A distinct-count sketch would itself cost a pass over the rows.
- A rollup row stores one representative tuple code per dimension group, so raw and rollup rows share
  one code space and the same kernels.
- A rollup whose sum overflows is dropped, and queries use its parent. Long-term rollups have no parent
  left, so they fall back to one row per source row.
- Rollups cover live rows only, and retractions are scanned raw. A correction never invalidates a rollup.

## What remains at test scale

The p99 dashboard of the large advertiser still reads all raw rows of its range. A campaign filter with a
breakdown by publisher or placement has too few events per row at this volume to pass the threshold.
About 20% of that advertiser's ad hoc queries use a rollup, and 4 to 10% of the others'.

## Production's density

The 20% above was taken for production's share, wrongly. A shard has 31M events of the large advertiser an hour and 750M a day, where
the same lattice would serve 40% and leave 1.96% of the mix over 3 s. It would not have been built, though: the aggregation dropped
any cell over 3.3M groups and any table over 22M rows.

One query scans 7.7 raw days in 3 s, and ranges are uniform up to 35 days. So a rollup only 3 to 5 times smaller than the raw rows already
saves most slow queries, and the rule of 5 was wrong for this advertiser. A greedy search over all sets, with sizes computed from the generator's
distributions and a rollup row costing 1.3 raw rows, gave:

| Added set | Events per row: hour, day | Its ad hoc queries over 3 s |
|---|---|---|
| None | | 49% |
| Ad, geography, client | 3.4, 9.9 | 41% |
| Inventory, country, client | 4.2, 9.8 | 34% |
| All but region | 2.0 (not kept), 3.1 | 31% |
| Inventory, geography, device, OS, browser | 3.4, 7.1 | 28% |
| Ad, inventory, format | 3.4, 7.8 | 26% |
| Four more, not adopted | | 23% |

1% of the mix is 27% of those queries. `bin/benchmark projection`, which counts generated events, agrees: 0.83 to 1.12% of the mix, plus
0.09% from the second advertiser. docs/storage.md has its assumptions.

| Way to build a cell of 250M groups (reasoned, only the last was built) | Verdict |
|---|---|
| Write partial groups whenever memory is full | Gives about the reduction of a quarter hour, 1.7 to 3.2 |
| One pass per hash range | 75 passes over the day |
| Spill sorted runs and merge them | Chosen. Sorted inputs merge without hashing, and the order lets filters skip. |

Cells are ordered by a hash of the first dimension's value, not by its code, which a dictionary purge may change. The effects of skipping
and of the wide sets on the share over 3 s were not separated: both columns of the projection skip.

The cost is real but stays out of small installations and of short runs, since wide sets need a partition of three hours. With 125M events of
the large advertiser in four hours, all rollups took 1.28 µs per event, which is 0.38 µs per event of the whole traffic and replica. The
merge heap took 0.25 µs, sorting 0.2 and cache misses in the table 0.23; a prefetch in the sort was added afterwards, unmeasured. Day cells add
to that. At a shard's mean of 29,000 events/s it is a few percent of one core, but per event it returns more than half of the store's other gains.

## Build cost at peak density

For 12M events in 8 s, the lattice aggregates about 7 source rows and writes about 0.6 groups per event, in 217 ns. A row takes 6 ns in a table
of 4,000 groups and 25 ns in one of 150,000. Six sets with large tables take half of the time, and abandoned attempts a tenth.

| Change | Effect by itself |
|---|---|
| Each input file keeps its own blocks, and a cell visits only the sources that have rows in it | Finding cells: 24 → 6 ns per event in one pair of runs, and 11 → 7 in another. Kept. |
| Key, cost and impressions in 32-byte hash slots, for one cache miss per row | **Slower:** 45 against 35 ms for 1.2M rows in 151,000 groups. |
| 4-byte slots, with those three words apart from the rest of a group | 31 against 35 ms there, but 182 against 168 ns per event in a whole store. Dropped. |

The wrong guess was that misses per row decide. Groups are stored in the order of their first rows, so frequent keys already share
cache lines and pages, and wide slots scatter them.

At 1.5M events/s in one shard, the merge of eight partitions is the first with 10M of the large advertiser's events in a cell, and builds
the sorted sets from raw rows. A 15 s profile with that merge showed 424 ns per event, against 139 in the 22 s before it.
Leaving the large tables out of new partitions would save more, but the large advertiser's dashboards would scan those partitions raw. It was not tried.
