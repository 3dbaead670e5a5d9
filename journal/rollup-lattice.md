# The rollup lattice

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

## What remains

The p99 dashboard of the large advertiser still reads all raw rows of its range. A campaign filter with a
breakdown by publisher or placement has too few events per row at this volume to pass the threshold.
About 20% of that advertiser's ad hoc queries use a rollup, and 4 to 10% of the others'.
