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
