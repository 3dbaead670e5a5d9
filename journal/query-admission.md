# Admission control

**Problem.** At five times capacity, 80% of capacity must remain useful, refusals must take under 50 ms,
and one advertiser's flood may at most double the others' p99.

**Design.** Only a replica knows a query's cost, so it decides. It has queues for planning, small, large
and background tasks, serves advertisers by surplus round robin, and refuses when estimated cost times
the recently measured time per cost predicts too long a wait. Independent decisions of N shards could
waste most work. They do not, because under overload an admitted task is still queued when another
shard's refusal cancels it.

Fair queuing by virtual finish time was rejected on paper: a stream of cheap queries from new advertisers
barely advances virtual time, which starves an admitted expensive query.

**Measurements.** `OverloadTest` with `-Doverload.durationMs=20000`: Poisson arrivals, 40 ms of CPU per
shard, two threads per node. Time and CPU are simulated, so the CPU cost of a refusal is not included.

| Load | One advertiser | 3,000 advertisers |
|---|---|---|
| 90% of capacity, 2 shards | no refusal, p99 287 ms | no refusal, p99 208 ms |
| 500%, 4 shards | 99.3% goodput, p99 1.1 s | 98.6% goodput, p99 3.5 s |

The slowest refusal took 12 ms.

**The first version failed the flood test.** The others' p99 is about 80 ms without a flood.

| Version | Flood of 40 ms queries | Flood of 2 s queries |
|---|---|---|
| Replicas report their whole backlog; an advertiser may always hold half of the slots | 356 ms | 1,020 ms |
| Replicas report only what a newcomer competes with; an advertiser gets further slots only while threads are idle | 122 ms | 122 ms |

The likely main cause was routing: the flood's backlog, which other queries overtake anyway, dominated
the reported load and sent them all to the same replica. The two changes were not measured separately.

## On real processes

The simulation predicted 122 ms for the others during a flood. Real processes gave 6,205 ms, and a
refusal p99 of 3.4 s. The figures below are from `query-flood` and `query-overload` with two shards.

| Version | Others' p99 in the flood | Overload: offered, times capacity | Refusal p50 / p99 |
|---|---|---|---|
| 16 cores, one site, one run each: the design above | 6,303 ms | 2.5 | 1,364 / 4,271 ms, timed from sending |
| A: backlogs on nice-10 threads, in half the memory; standing queues quartered; faster kernels | 2,189 ms | 3.1 | 2,511 / 5,917 ms, from here on timed from the schedule |
| A with 4 to 8 ms kernel time slices for workers, so that other threads preempt them (dropped) | 2,857 ms | 3.0 | 2,514 / 6,184 ms |
| 32 cores, six sites, three alternating runs each: A | 2,477 to 3,379 ms | 2.5 to 3.7 | 1,750 to 3,011 / 4,011 to 6,566 ms |
| B: A, refusals on the request's thread, backlogs on idle cores only | 258 to 295 ms | 5.0 | 7 to 11 / 232 to 386 ms |
| B, the second time in the same processes | 94 to 186 ms | 5.0 | 6 to 9 / 256 to 316 ms |

I expected thread priorities to be enough. Per-thread scheduler statistics during A's overload showed why
they were not. In 3 s on 16 cores:

| Threads | On a core | Waiting for one |
|---|---|---|
| Six central event loops | 3.5 s | 13.1 s |
| Their JIT compilers | 15.8 s | 47.6 s |
| Low-priority scans | 5.8 s | 134.5 s |
| Other scans | 5.1 s | 29.4 s |

The loops were runnable 92% of the time, so each was an unbounded queue *ahead* of admission, and a refusal
passed it several times: on the coordinator and on three replicas. The driver's missing rate was a
consequence, not a cause: it needed a new thread for nearly every request, and raising its cap from 1,000 to
4,000 did not help. Preempted low-priority threads also delayed safepoints by up to 92 ms.

B refuses at the coordinator before the loop, by the age of the running queries. Two simpler rules failed on
paper: a fixed limit refuses a fast, cheap stream on an idle cluster, and a sum of ages refuses a dashboard's
twelve panels because of one long report. B's two changes were not measured separately. B also took the
flood's freshness p99 from 4.3–5.7 s to 0.6–0.7 s, and the flood's own answers did not fall (61 to 77/s against 63 to 72/s).

**Still missed.** The others' p99 rises 4 to 6 times in a first flood and 1.3 to 3 times in a second, and the refusal
p99 is 5 to 8 times its target. Likely causes are compilation, collector pauses, the queries admitted before a
backlog is recognized, and 25 JVMs on the same cores. None of this has been measured on separate machines.
