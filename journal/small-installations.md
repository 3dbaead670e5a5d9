# Small installations

**Problem.** With 20M events, release 0.2.0 had [slower ad hoc queries and dearer builds](cube-compaction.md#a-small-installation) than 0.1.0, and
[half of its closed-loop capacity](query-admission.md#admission-by-announced-cost). Under overload, answered queries took as long as the overload lasted.
The last fault is fixed. The other losses are smaller or explained, but **remain**.

All runs are on a 32-core machine. Scenarios have one site, two shards, 15M events of history and 200,000 events/s. Every run that finished had exact totals.

## Starvation under overload

Counters per queue and advertiser showed the largest advertiser's dashboards at a median of 2.6 to 5.5 s in an overload of 5 s, and other advertisers at 0.1 to 0.2 s.
The time passed in the `small` queue. The `spare` class, which I had suspected, ran no task. Three rules combined, and 0.1.0 has the same symptom:

- With half of the slots taken, an advertiser gets only one.
- Under overload every task has the low priority, whose pool averaged 1.2 to 2.7 of a node's 16 threads.
- Least attained service prefers every newer job to the one in that slot.

Temporary switches selected the variants within the same processes, with phases of 5 s. Each figure is one phase. Compilation continued throughout,
so rates are comparable only between neighboring phases.

| Variant | Answers' p99, ms | Refusal p99, ms | Others' p99 in `query-flood`, ms |
|---|---|---|---|
| Unchanged | 5,286 to 5,722 | 84 to 174 | 68, 54 |
| A: every second task in round robin, in all pools | 5,223 | 42 | |
| A, and at least 4 low-priority threads | 2,861 | 326 | |
| A, and tasks under 12.5 ms at the normal priority | 2,187 | 178 | |
| A, and all small tasks at the normal priority | 831 | 270 | |
| B: A in the low-priority pool; normal priority from an age of 350 ms | 1,915 | 119 | |
| C: B, and such tasks may take half of the slots | 913, 839 | 96, 122 | **134, 181** |
| C, and tasks under 12.5 ms at the normal priority | 1,028, 1,205 | 307, 488 | **208, 253** |

C lets one advertiser's flood regain the normal priority, and failed `OverloadTest`. So **D**, the current version, applies C only while the whole node is overloaded.
It also uses round robin for every fourth task, which was not measured by itself.

The next runs alternated, with 15 s of warm-up and phases of 4 s. Each had two overloads, separated here by a semicolon.

| | 0.1.0, two runs | C, three runs | D, one run with 6 cores lost |
|---|---|---|---|
| Closed-loop capacity per second | 699 to 795; 856 to 865 | 365 to 544; 669 to 914 | 324; 553 |
| Answers per second | 749 to 900; 1,213 to 1,375 | **444 to 471; 569 to 759** | 310; 365 |
| Answers' p99, ms | 4,398 to 4,583; 4,620 to 4,653 | 1,267 to 1,306; 988 to 1,038 | 1,595; 1,793 |
| Refusal p99, ms | 133 to 248; 32 to 124 | 77 to 135; 67 to 105 | 301; 157 |
| Others' p99 in a later flood, times that before | | 7 to 13 | 1.6 |

Other tenants of the host took 17, 14 and 6 of the 32 cores in D's three runs. The first exceeded its timeout of 140 s.
In the second the answers' p99 was 4,366 and 2,256 ms, at 67% and 77% of capacity, and the flood raised the others' p99 4.4 times.
Two later runs of D on another machine answered 79 to 150% of capacity, with a p99 of 759 to 1,123 ms for dashboards and 59 to 250 ms for refusals. There a flood raised the others' p99 2.4 and 4.2 times, against 1.2 to 1.8 before
this change. Those floods came right after two overloads, and it is not known whether that or D is the cause.

Fewer queries are answered under overload. In neighboring phases C answered 1,414/s and the unchanged version 1,649/s, but C answered 650 of the
largest advertiser's expensive queries instead of 258.

## Capacity

Compilation explains most of the lower capacity. In one set of processes, the unchanged policy's closed loop gave 470/s while the compilers reported 46 s of work,
and 849/s with 12 s. In another it gave 838/s with 11 s, and 1,033/s with 0.8 s. Release 0.1.0 was not measured after so long a warm-up. Nothing was changed for this.

## Ad hoc queries

The slowest queries of `bin/benchmark run` (seed 77123, 20M events) read about the same rows as in 0.1.0, so pruning passes were not the cause. `ValueSet.matchTuples` had
18% of the query threads' samples, over a third of it where one thread tested every dictionary tuple while its query waited.

| One run each, ms | 0.1.0 | Before, under a profiler | With a byte per value for text filters |
|---|---|---|---|
| Mix p50 / p99 | 9 / 38 | 13 / 61 | 11 / 53 |
| Ad hoc p99; the same at rest | 83; 37 | 161; 91 | 101; 65 |
| Largest advertiser's ad hoc p50 | 14 | 26 | 21 |
| `contains` on placements, at rest | 37 | 119 | 56 |
| `starts_with` on placements, at rest | 22 | 169 | **201** |
| Slowest billing report, at rest | 58 | 98 | 104 |

I attribute the `starts_with` query's time to the test of all tuples, which all scanning threads now share. **That change is not measured**: its run timed out on the busy host.
Billing was not investigated. During the live load, the compilers reported 93 to 104 s of work, beside the nodes' 165 CPU seconds.

A cache of each memtable view's row selections had 14% hits with one shard, and 35 to 70% with two. Selection takes 5% of the query threads, so it was dropped.

## Builds

| Share of the background threads' samples during the backfill | |
|---|---|
| Summing and writing tables | 30% |
| `LevelCodes`, half of it sorting texts | 27% |
| The first pass over the rows | 13% |
| `SizeModel` | 11% |
| Merging segments | 8% |
| `RollupChooser` and the rest of planning | 3% |

No part dominates. Sorting heap copies of the texts, which this profile includes, took a text from 821 to 511 ns, in calls chosen at random within one run.
That is 4 of the 41 CPU seconds lost to 0.1.0, and does not show in the backfill's events per CPU second: 64,000 and 57,000, against 76,000 for 0.1.0 beside the first.

## Sealing inside a timed window

`bin/benchmark run` with 6M events of history showed live ingest falling from 29,900 to 19,300 events per CPU second, with or without tables of open days. The central nodes took 148 CPU seconds more.
No table was built, since those days are too small. But a backfill had begun to be sealed two flush intervals after its end, which is when the benchmark's wait for compaction ended.

On four busy cores, the same nodes took 117 CPU seconds until that point, and 207 until the 33 days were sealed. Half of the difference was on background threads, and a quarter in the compiler.
In a profile of those threads, writing the days took 22%, verifying them 23%, and the union of their dictionaries 13%. The earlier commit did the same work, but 90 s after the load, when the benchmark had ended.

Early sealing exists for serving tables, so days too small for those now wait until they are stable again. That defers the work, and does not remove it. The benchmarks count any early sealing for the history. Updates of the union take at most a sixth of the time instead of half, and training a symbol table, 6% of that profile, skips the candidates that cannot win.
Neither gain was measured by itself. The rest is about two CPU seconds for each small day, once.

A sealed history also makes live events dearer: each new value is searched in the union of the days' dictionaries, which took 12 CPU seconds for about a million events on three replicas. A union that is too large
for a heap copy now keeps each block's first value there. A search of 200,000 placements takes 1.1 µs instead of 2.3 (one run of each, side by side).

## A later comparison

The same benchmark ran again with sealed days and [cheaper scans](ad-hoc-tail.md), alternating with 0.1.0. The table has the medians and ranges of three runs. The host was busy:
each run's cores waited for it for 86 to 270 s in all. So the p99 decides nothing, and cannot be compared with the figures above. No checked answer was wrong.

| | 0.1.0 | Current |
|---|---|---|
| Mix p50, ms | 14 (13–16) | **19** (18–49) |
| Mix p99, ms | 154 (100–227) | 120 (110–292) |
| Slowest of 7 billing reports, ms | 191 (139–231) | **797** (323–888) |
| Backfill, events per CPU second | 81,000 (69,000–87,000) | **63,000** (60,000–64,000) |
| Live with reports, events per CPU second | 26,000 (25,000–28,000) | **20,000** (17,000–21,000) |

So this size still loses. In a profile of one such run on 16 cores, the compilers took 41% of the replicas' CPU time, queries 8% and cube builds at least 7%.
Two loops had 19% of the query threads' samples, probably because they ran in profiled code. They were moved into small methods before this comparison.
Billing was not investigated, and 200M events were not run.
