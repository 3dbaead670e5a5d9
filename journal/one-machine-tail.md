# Reports' tail on one machine

**Problem.** With 21 nodes on one machine and 1.5M events a second, report p99 should be a quarter of ClickHouse's. It was seconds, and the slowest reports read only a few thousand rows.

**Method.** `benchmark compare` with 30M events and seed 11, on 32 cores and 128 GB that ran nothing else. Each report's start, latency and `stats` were set beside the replicas' safepoint logs, the threads' run-queue time and
flight recordings. Every row is one run; "light" has 300 reports and "peak" 1,000, so a p99 is the third or tenth slowest. Two further runs, in which the host took 5 to 10 cores, are left out: their p99 was 0.5 to 3.2 s.

| p99, ms | No ingest, first time | Light | Peak | Safepoints in the peak, ms for three replicas in 10 s |
|---|---|---|---|---|
| Commit 4f9e22a5 | 64 | 838 | 7,509 | 3,533 |
| With its data in a memory file system | 105 | 113 | 881, the slowest 2,610 | 2,868 |
| With ZGC | 60 | 106 | 2,499 | 270 |
| With ZGC and the recorder, twice | 82; 56 | 158; 130 | 373; 3,169 | 1,895; 988 |
| Revocable snapshots, sums of files for billing, ZGC and the recorder; 4,800 reports | 58 | | 160 | 423 |
| The same without the recorder, with a late warm-up | 45 | 139 | 817 | 1,112 |
| The same without that warm-up, with threads for 16 cores | 69 | 123 | 133 | 17 |
| Both, with billing's sums in parallel and cheaper scans of memtables (fbd5005ad) | 48 | 104 | 291 | 469 |
| That, with a twentieth of the thresholds of the first compiler | 40 | 104 | 261 | 445 |
| That, with a tenth of the thresholds of both compilers instead | 50 | 94 | 85 | 3 |

The peak's p99 depends on whether the open day's large cube is built within its 10 s. In the runs with 291, 261 and 817 ms, the background threads took 4 cores, and in those with 133 and 85 ms, 2.7 and 1.6.
So that column does not show the options' own gains.

## The stalls were waits for a flush

Wrong guesses were the disk, the collector and a lock. The stalls stayed without a disk and with ZGC, and during them no thread of a report ran or was blocked.

A report's snapshot keeps its memtables in memory. Half of their budget was for such snapshots: the active memtable at its final size, and one more. At this rate a memtable lasts 1.3 s, and is frozen as soon as
the previous flush ends. So one report that ran across that moment, usually a billing report of a second, held two memtables, and every new report would have added a third. Those waited for the present flush and the next, 1 to 3.5 s.

| Option | Verdict |
|---|---|
| Smaller memtables, so that more fit | Their segments would need another merge. A longer report would still stall all others. |
| A larger budget | The same limit, later |
| Let reports delay folds | One slow report or paused coordinator would make answers `partial`. |
| **Revocable snapshots** | Chosen. A report starts at once. Only when folds need the memory is the oldest snapshot counted as retained, or, if that does not fit, its report started again under the old rule. |

No stall of this kind appeared afterwards. Reports that read the archive are never revocable, since folds would wait for their cancellation.

## Threads and the collector

- **Threads.** All three replicas build the same cube at the same moment, each on 8 threads, beside 10 fold threads each. Query threads then waited 1.1 to 4.1 s for a core for each second that they ran. With threads for half of the cores they wait 0.7 to 1.9 s,
  and live ingest reached 94,000 to 105,000 events per CPU second instead of 91,000 to 99,000. `local up` now sets that for one shard on 24 cores or more.
- **ZGC.** G1 paused each replica for 2% of the time in the light phase and 10 to 12% in the peak, for up to 128 ms. ZGC cost no measurable CPU time, unlike in [the first comparison](garbage-collector.md), whose machine was saturated.
  It is used there with heaps of 10 GB or more, the only size that was measured. Its one long pause, of 315 ms, was the time to reach a safepoint on busy cores. Separate machines keep G1, since ZGC was not measured on them.
- **Priorities, not adopted.** Four variants alternated every 2 s within one run. Cube builds at nice value 10 took p99 from 197 to 152 ms, `SCHED_IDLE` to 147, and folds at nice 5 besides to 160. But an overload of reports would then starve compaction.
  Lowering only the helper threads of long builds would avoid that, and was not built.
- **Late warm-up.** A node that started empty had never run the engine's warm-up unless it got serving tables. With one shard it now runs it at 10M events. First-time p99 was 45 ms, against 56 to 82 in six runs without it, and the backfill's cost did not change.
- **Compiler thresholds.** A replica has run only about 700 reports when the light phase starts. With a tenth of the thresholds, that phase's p50 was 21 ms instead of 25 and its p90 37 instead of 49. The backfill reached 87,000 events
  per CPU second instead of 93,000, since more code is compiled. These are single runs. `local up` sets it with the threads.

## Not changed

- **Sealing** took no part in these phases: the background threads' samples were cube builds of the open day. The lag stayed under 1 s once the stalls were gone, so sealing does not yield to folds.
- **Writes** are 390 to 440 MB/s, or 45 bytes for each of an event's six copies; a stored raw row takes 32. With heaps of 6 GB they are 550 MB/s, because flushes are then too small to stay unmerged. Reports do not wait for them.
- **Serving tables** on one shard would not help here. The slowest reports read a few million raw rows of small days, whose keys hardly repeat, or rows of the last minute.

## Where the time goes

The peak phase of the last two rows of the first table, which differ in whether a large cube was being built. Thread groups are summed over the three replicas, as cores running / cores' worth of waiting for one.

| | Without that build | With it |
|---|---|---|
| Report p50 / p90 / p99, ms | 16 / 32 / 85 | 25 / 107 / 261 |
| Outside the coordinator's `elapsed_ms` (driver, HTTP, encoding), p50 / p99 | 7 / 20 | 10 / 59 |
| Smaller advertisers' dashboards, p50 / p99 | 15 / 40 | 22 / 156 |
| Cores of 32: user, system, waiting for the disk | 13, 2, 5 | 19, 2, 0 |
| Writes, MB/s | 381 | 453 |
| Query threads | 1.2 / 0.8 | 1.6 / 2.8 |
| Folds | 3.2 / 1.0 | 4.1 / 3.0 |
| Merges and cubes | 1.6 / 0.2 | 4.0 / 1.5 |
| Event loops | 0.4 / 0.4 | 0.6 / 0.7 |
| Safepoints, ms: sum, longest | 3, 1 | 445, 174 |

The slowest reports are the large advertiser's, and read 3 to 11 million rows, by placement, by publisher or by four keys. At 10 ns a row on 16 idle threads, their limit is 2 to 7 ms, by calculation. They take 100 to 150 ms.

**What stands in the way of a quarter.** Even a trivial report takes 11 to 15 ms on replicas that have run a few hundred, against a target of about 33 ms for the p99 without ingest. The large reports stay far above their limit; how much of that is
uncompiled code and how much serial steps was not separated. During a large cube's build, query threads wait for cores longer than they run.

## Final comparisons

Each pair ran alternately, three times, with one new seed for each pair and each build's own load driver. Cells list the runs in order. No checked answer was wrong.

`compare` as in [the manual](../docs/performance.md#against-clickhouse), which has ClickHouse's figures of the same runs. Seeds 615083291 to 615083293; the host took at most 0.05 cores.

| | 0.3.0 | 77449e39 |
|---|---|---|
| Peak p99, ms | 4,146, 720, 2,118 | 169, 131, 92 |
| `partial` in the peak, % | 69, 42, 8 | 0, 0, 0 |
| Lag at its end, s | 23, 21, 18 | 2.3, 0.5, 0.5 |
| Light p99, ms | 204, 129, 264 | 92, 81, 82 |
| First-time p99 without ingest, ms | 100, 96, 107 | 55, 57, 67 |
| Thousand events per CPU second: live | 80, 77, 80 | 99, 98, 97 |
| Backfill | 93, 94, 90 | **89, 89**, 93 |

`run --events 20000000 --event-rate 1500000 --seconds 20 --warmup-seconds 6 --checked-queries 30` on a default cluster, seeds 48211307 to 48211309. The later driver first warms up for 20 s at the mean rate, and the baseline's does not.

| | `baseline` | 6ddbbad5, shortly before the release |
|---|---|---|
| Report p50, ms | 305, 82, 113 | 18, 18, 19 |
| Report p99, ms | 2,024, 550, 625 | 93, 75, 182 |
| `partial` answers; refused | 1,099, 382, 324; 3, 0, 0 | None |
| Acknowledgement p99, ms | 332, 170, 210 | 40, 42, 47 |
| Saved to visible p99, s | 25.5, 17.6, 13.6 | 0.34, 0.35, 0.44 |
| Thousand events per CPU second: live with reports | 47, 53, 52 | 76, 82, 77 |
| Backfill from a cold start | 41, 44, 44 | **40, 41, 41** |
| Raw bytes per event after the backfill | 28.3 | **31.2** |

[The short benchmark](full-size-runs.md#the-short-benchmark), seeds 90417733 to 90417735. The host disturbed the first run of 4f9e22a5.

| | 4f9e22a5 | 77449e39 |
|---|---|---|
| Report p99, ms | 156, 82, 92 | 77, **98, 100** |
| Thousand events per CPU second: live with reports | 24.5, 26.1, 27.0 | 24.7, **24.5, 23.7** |
| Backfill | 22.7, 25.5, 25.3 | 24.9, 26.3, 25.4 |

The live loss is 12 to 40 CPU seconds on the replicas. This run reaches 10M events within its timed window, so the late warm-up is the probable cause. That was not isolated.

## Short runs

`benchmark run` with 300,000 events/s and 50 reports/s for 15 s, on two sites and one shard; medians of three alternating runs against 4f9e22a5.

| History | Live events per CPU second | Mix p99, ms |
|---|---|---|
| 6M events, commit 77449e39 | 26,100 to 24,500 | 91 to 98 |
| 3M events, commit c3abb584 | 31,500 to 28,200 | 61 to 46 |

The central nodes took 15 to 40 more CPU seconds. The suspect is the engine's warm-up at 10M events. The second row was meant to stay below that, but ends at about 10.4M, so it isolates nothing.
The continuous audit was not timed either.
