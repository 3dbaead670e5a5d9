# Reports of all advertisers

## Problem

Billing reports are 0.5% of the mix, but took 0.3 to 0.9 s at the median on 66 machines, and were 12 to 27 of a phase's slowest 30. They read 25 to 300 million raw rows of the days without tables.
The rows were not the main cost. A plan had a scan for each of 3,000 advertisers in each segment, cube and memtable, and each scan began with a search of the file's sections.

## Options

| Option | Result |
|---|---|
| Tables of open days for all advertisers | Not built. A report would negotiate a cutoff with each of 256 buckets, and still plan the newest rows by advertiser. |
| Sums written with each segment | Not built: a new format, and work in every flush and merge, also where nobody bills |
| **Sums of each file by section, computed on first use** | Chosen. Files never change, so the sums serve any range that contains the file within one time bucket. A day's files are added up while planning, which leaves one row for each advertiser. |

## Measured

One store on 4 cores of a busy host, with all 3,000 advertisers and late events. It folds new events before each 30-day report, so every report finds new files. Each figure is the mean of the second half of a run, and the answers that were compared were equal.

| New events per report | Build | CPU ms | Wall ms |
|---|---|---|---|
| 470,000, while compaction runs | Before | 201; 198 | 118; 116 |
| | Sums of files | 49; 43 | 47; 38 |
| 1,000,000, after a pause of 0.7 s | Before | 300 | 188 |
| | Sums of files | 76; 68 | 91; 52 |
| | New files in parallel, and the sums of a memtable's first rows kept | 57; 55 | 35; 33 |
| 1,500,000, while compaction runs | Before | 237 | 155 |
| | Sums of files | 72 | 64 |
| | In parallel | 89 | 67 |

**The first version summed on the planning thread,** and read the whole memtable once for each day. On one shard at 1.5 million events/s that took 180 to 360 ms. The parallel stage gains only where cores are idle, as the last row shows.

On 66 machines, with the first version, the median fell from 256 to 92 ms at 125 reports/s, and from 344 to 100 ms at 500. The p99 was 240 and 800 ms instead of 784 and 1,120. Other changes shared that run.

## What remains

- Each replica reads each new row at least twice, in its memtable and in its segment, and again after a merge.
- A file that a midnight of the report's zone divides is read as before. So are reports with a filter or another dimension, and archived days.
- Rows that are summed while planning are not in the answer's `stats`, and admission does not see them.
