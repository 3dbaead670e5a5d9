# Where ingest lost half its speed since 0.1.0

**Problem.** Release 0.1.0 carried 140,000 events per CPU second and 0.3.0 79,000. Folds of senders at different times cost six times a fresh one's,
and two million publishers slowed everything further.

**Method.** Four cores of a shared AMD EPYC virtual machine, at load averages of 20 to 200. Every figure is of one run; the store's runs were side by side, in pairs with one seed.
Differences under about 5% are noise. Store figures are from `bin/benchmark lifetime --idle 0s` with a 10 GB heap, in CPU ns per event on one replica.

## Profile

One site and one shard with 2.8 GB heaps got 9M events at 150,000 a second, after 6M as a warm-up, until compaction was idle. CPU µs per event, over three nodes:

| | 0.1.0 | 0.3.0 | With the changes below |
|---|---|---|---|
| Site nodes | 3.9 | 4.1 | 4.0 |
| Replicas: folds and flushes | 1.7 | 2.2 | 1.7 |
| Replicas: merges, and rollups or cubes | 0.6 | 5.0 | 4.2 |
| Replicas: JIT | 0.9 | 1.5 | 1.4 |
| Replicas: the rest | 0.9 | 1.7 | 1.7 |
| Total | 8.1 | 14.5 | 12.9 |

Folds and flushes are back at 0.1.0's cost. **Three quarters of the regression remain, and most of that is cubes.** Release 0.1.0 summed a few rollups from rollups.
A cube has more tables and is built from raw rows, at 0.2 to 0.5 µs per row, and by the policy this run builds one about 2.7 times per event: the idle day is joined into one partition, warm-up included.
A build's profile is flat: summing 30%, reading and translating 25%, planning 12%. Only cubes from cubes, or fewer tables, can remove it. [Cubes are now summed](summed-cubes.md).

## Changes, each by itself

| Change | Workload | Before | After |
|---|---|---|---|
| `RowDifference` seeks over rows that no retraction can match. One retimed duplicate had sent all rows of its advertiser through the matching of single keys, in three further passes. | 29,000 events/s: folds and flushes; compaction | 776; 701 | 679; 683 |
| Rows are sorted by time before they meet the segments, and filter lines are prefetched | 18 senders 9 h apart: folds and flushes | 1,189 | 1,090 |
| Flushes separate ranges of a fortieth of their rows instead of a tenth, and dense segments merge only with neighbors in time | The same, longer, with the first threshold of the last section | 1,168 | 860 |
| | 6 senders: total; the large advertiser's scan at p50 | 1,285; 12.6 ms | 1,123; 15.7 ms |
| | 18 senders of a thin history (`--speedup 15000`): total | 1,829 | 1,820 |
| The live dictionary keeps the order of its texts, and a build translates only the codes that it keeps. The cubes' sizes are equal to the byte. | A rebuild of all cubes: first; second | 337; 289 | 301; 228 |
| | The same with two million publishers | 878; 685 | 643; 302 |

| Together, in total | 0.3.0 | Now |
|---|---|---|
| 29,000 events/s | 1,725 | 1,496 |
| Two million publishers | 2,857 | 2,292 |
| 6 senders 9 h apart | 1,524 | 1,123 |
| Half of the batches sent again | 2,165 | 2,070 |
| Page URLs, two seeds | 8,467; 9,476 | 8,640; 9,387 |

Every workload has 2% of late events. In a thin history each sender's segments span whole days, so each row still probes many filters, which takes 0.3 µs.

A later profile of a large load had 56% of the folds' samples in filter probes. The lines of all probes are now loaded in one loop without other work, so that their cache misses overlap.
Over 200 filters of 2 MB, a probe takes 91 to 97 ns instead of 220 to 235. The effect on a whole load was not measured.

## Rejected: flushing at 2M rows or 60 s

[options/postponed-flush.patch](options/postponed-flush.patch) postpones a flush while the memtable can still become a segment that needs no merge.

| 29,000 events/s for 16 minutes | Every 10 s | Postponed |
|---|---|---|
| Folds and flushes; compaction; total | 630; 764; 1,496 | 531; 476; 1,082 |
| Scan of the large advertiser by campaign, p50; p90 | 2.3; 3.3 ms | 6.0; 9.6 ms |

As many rows lack a cube either way, but a memtable's rows are several times slower to scan than a segment's. By calculation, production would save 0.6 cores, and spend
59 CPU ms more on each report of the large advertiser that includes today. That breaks even at ten such reports a second, and lengthens the slowest ones. A columnar memtable would change this.

## Wrong guesses

- The slow path in `RowDifference` was expected to be most of the regression. It was about a tenth.
- Sites were suspected too. They cost what they did.
- Prefetching was expected to fix replays. The number of probes mattered more than their cost.
- Giving each sender's segments the whole day's threshold for a merge looked best, at 878 ns for 6 senders. It had only postponed the cubes, and scans took 20 ms.
- The benchmark's first version never advanced its clock, so it showed no cost of flushing every 10 s.
