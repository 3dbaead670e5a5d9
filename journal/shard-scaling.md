# Scaling from one shard to eight

## Problem

Ingest and large queries should reach 80% of linear with one core per central node. The first runs reached half.

## First runs

Single runs of `bin/benchmark scale` on a 32-core virtual machine. Method and code changed between them, so
only figures of one run are strictly comparable.

| | A: 1 shard | A: 8 | B: 1 | B: 8 | C: 8 |
|---|---|---|---|---|---|
| Events per shard; warm-up | 6M; half | | 5M; none | | 3.6M; a third |
| JIT compiler's CPU | The node's | | Shared | | Shared |
| Timed part of the replay | All | | 40 to 90% | | 20 to 80% |
| Control: independent threads, batches/s | | | 3,593 | 26,836 | 19,540 |
| Ingest, million events/s | 0.64 | 1.93 | 0.51 | 1.40 | 2.38 |
| Central µs per event, compacted | 7.2 | 12.4 | 7.9 | 17.8 | 8.0 |
| Busiest node's CPU / mean | 1.08 | 1.08 | 1.03 | 1.27 | 1.17 |
| Link bytes per event | 80 | 62 | 1,109 | 84 | 59 |
| Large queries, million rows/s | 286 | 581 | 285 | 1,247 | 1,011 |
| Their CPU use; ns per row | 99%; 10.4 | 50%; 20.7 | 99%; 10.4 | 85%; 16.3 | 82%; 19.6 |
| Answers | Exact | Exact | Exact | Exact | Not checked: the run was stopped |

## First changes

| Finding | Change | Gain by itself |
|---|---|---|
| A mirror spends 0.23 µs splitting an event, and sends 103 bytes of it three times. The largest site's mirror would do that for 30% of all events. | Three mirrors per group, assigned without collisions. All runs have this. | Not measured: the six runs of the comparison exceeded their timeout. |
| In A, half of the CPU was idle during scans. With 24 coordinators, few saw two queries of one advertiser at once, so most kept to its preferred replica. | Replicas report busy advertisers, whose queries then rotate, equally on all shards. | In simulation (`ReplicaBalanceTest`), with the next change: 69% to 99% utilization. |
| Probes every 25 ms outnumbered calls. | A response counts as a probe, and the interval grows with a session's age, up to 200 ms. | There, 11.3 to 5.0 messages per call. |
| In B, each event crossed the link 20 times. The fresh lane completed an increment only when all of it was cached at once, so it fetched a burst larger than the cache in a loop. | An increment shrinks as its batches arrive. | 1.5 to 1.0 times the saved bytes in `MirroringTest`. |
| Three mirrors tripled idle traffic. | Two of them send a quarter of the idle checkpoints. | 6.0 to 3.5 KB/s per node at 42 nodes. |

## Profiles

Run D repeated that method with async-profiler in every central node and a record of each CPU's use. E is the same
after the changes below, and after unrelated changes to the store. Both checked all answers.

| | D: 1 shard | D: 8 | E: 1 | E: 8 |
|---|---|---|---|---|
| Timed events per shard | 4M | | 6M | |
| Ingest, million events/s | 0.90 | 2.50 | 0.56 | 3.12 |
| Central µs per event, compacted | 5.6 | 9.0 | 6.7 | 7.6 |
| ns per stored copy: event loop | 198 | 593 | 234 | 353 |
| Network thread | 163 | 445 | 193 | 353 |
| Search of segments for an earlier copy | 83 | 182 | | 71 |
| Dictionary lookups | 183 | 343 | 197 | 259 |
| Splitting | 0 | 93 | 0 | 97 |
| Large queries, million rows/s | 263 | 1,140 | 291 | 1,881 |
| Their CPU use; ns per row | 99%; 11.4 | 87%; 18.3 | 100%; 10.3 | 88%; 11.3 |
| Idle KB/s per central node: mean, maximum | 4.1, 4.1 | 20.0, 42.8 | 2.8, 2.8 | 5.0, 10.4 |

The two ingest rates of one shard are not comparable. D timed 2.7 s of the mean replica, before any compaction began.
E times 9 s, until the slowest replica is done, and compaction runs within them.

### Faults of the benchmark

| Finding | Change |
|---|---|
| Each central JVM compiles for about a minute of CPU time. Twenty-four of them saturated the 8 shared CPUs, so their code stayed cold, the sites starved, and the central CPUs were half idle in D's replay. One shard had 29 shared CPUs. | Loading and warm-up use all CPUs, and nodes are pinned only while timed. After E: compile thresholds are a quarter of the default, and the compilers leave 3 of 8 shared CPUs to the sites. |
| The ingest warm-up ran the fresh lane, and the timed part the backlog lane. | The warm-up is a replay too. |
| Each of 24 coordinators saw an eighth of the queries that one of 3 saw. | The warm-up starts with scans of one hour. |
| 18 closed-loop clients over three sets of replicas leave a set idle about a tenth of the time. | 32 clients. It did not help: 87% became 88%. |
| The control ran for 3 s, partly on cold code, and gave 161% of linear in D. | Independent one-shard clusters in one process, warmed up first. They still vary: 86% and 108% in E. |

### Faults of the product

| Finding | Change | Gain by itself |
|---|---|---|
| For a top 100, a shard returns 700 groups. A sample of a sixteenth of 2M rows cannot find those: even for 100, over a hundred other cells reached the threshold. So a second pass always followed, and both spilled. This was a fifth of D's query CPU. | Below 32,768 rows per result row, one pass computes exact bounds of four times as many cells, and a second aggregates the highest. | `EngineBenchmark`, creative and placement: 29 to 13 ns per row on 3 shards, and 13.5 to 10 on one. Without the extra cells, 16.5. |
| After each fold task and response, a replica tested up to 32 checkpoints of every group: 128 ns per copy. | It tests one group, and keeps only the newest of equal checkpoints. | Under 25 ns in E's profile |
| A mirror answered with each chunk, of which a reader gets an eighth, and copied responses of several chunks. | A response waits for 1 MiB or the next poll, and is sent without a copy. | Not separated: loop and network together fell by about 230 ns more, partly through warmer code. |
| Replicas read all stripes at one rate. Small sites finished first, so segments overlapped in time, and at the end three mirrors did all the work. | Requests are proportional to each stripe's backlog. | The search of segments fell from 182 to 71 ns. |
| An idle stripe's mirror answers after 20 poll intervals, and a mirror without a request for 5,000 ms is closed. Simulated timers are exact. Real ones are late, so 12 of 18 mirrors kept being closed and restarted at the active rate. | A mirror with a waiting reader is in use. | 20.0 to 5.0 KB/s. `MirroringTest` reproduces it with short pauses. |

### Tried and dropped

- Fewer leading groups per shard. On 3 shards, 150 cost 16 ns per row instead of 29, but 100 needed the second round and cost 57.
  More shards need a wider margin, because a top group must be in every shard's list.
- Merging a chunk's parts into one batch, so that a replica looks each tuple up once. A 5,000-row batch has 1.37 tuples per row and its
  eight parts have 2.19. The additional ones are the frequent, cached ones, and the mirror would have to hash all of them. Not built.
- A faster split. Alone and warm it takes 121 ns per event: 38 to decode, 61 to select and 22 to encode. Halving that would gain about 2%.

## Last run

[Scaling](../docs/scaling.md#throughput-on-one-machine) has run F: all four sizes, without a profiler, with the lower thresholds and a faster dictionary.
Eight shards rose from 3.12M to 3.31M events/s, but one shard from 0.56M to 0.96M, so the ratio fell from 70% to 43%. That is
no better than the first runs' ratio. Large queries reached 76%.

The compilers used 91 to 96% as much CPU as the nodes up to four shards, and 46% at eight, where they had 5 CPUs. So eight shards
probably still ran colder code. F has no profile that would confirm it.

## Wrong guesses

- The JIT compiler still took 38% of a one-core node's samples during A's queries. Moving it to the shared CPUs and dropping
  the warm-up, in B, made eight shards slower: the replay ran on cold code, and one replica started a needless row repair.
- The machine was suspected, but independent threads reached 93% of linear in B. In C the control was 27% slower than in B.
- In D, identical scan kernels took 1.4 times as long on eight shards, which suggested a hardware limit of 72%. E did not confirm it.
- Lower thresholds were to finish compilation within the warm-up. On one shard, the compilers' share during the replay doubled instead.

## Open

- Ingest on eight shards with fully compiled code. It needs minutes of warm-up, or sites and compilers on other machines.
- A replica exchanges about 250 messages a second with 18 mirrors, however few events they carry. Messages take over a quarter of a one-core node in a replay.
- The largest site's three mirrors each split a tenth of all events, which makes the busiest node 13% busier than the mean.
- Eight shards use 88% of their CPU for large queries, because coordinators choose replicas independently.

## With cubes

One run of `scale --shards 1,8` at commit 7026a8db, with exact answers: 0.96M and 2.36M events/s, which is 31% of linear, and 48% by the busiest node's CPU time.
Central nodes took 5.6 and 10.8 µs per event. The host was busy, and the control of independent clusters reached only 61% of linear, against 95% in run F.
Relative to their controls, the two runs reach 50% and 45%.

## The last complete table

**Eight shards miss the target of 80% of linear, and four just miss it.** This is one run on a shared 32-core machine. The control, one-shard
clusters that exchange nothing, shows how much that machine varies. Another run, with default thresholds, a profiler and a slower single shard, gave
70% and 81% for eight shards. These runs are of release 0.1.0. One run of later code reached **31%** for ingest on eight shards, while its control reached 61%.
The runs above used other methods and are not comparable.

| | 1 shard | 2 | 4 | 8 |
|---|---|---|---|---|
| Ingest, million events/s | 0.96 | 1.67 | 3.03 | 3.31 |
| Of linear | | 87% | **79%** | **43%** |
| The same by the busiest node's CPU time, with compaction | | 91% | 84% | 61% |
| The control | | 115% | 117% | 95% |
| Central µs per event, over three replicas | 4.1 | 4.3 | 4.7 | 6.0 |
| Large queries, million rows/s | 332 | 814 | 1,062 | 2,024 |
| Of linear | | 122% | **79.9%** | **76%** |
| The control | | 145% | 107% | 108% |
| Link bytes per event, which is 55 bytes in the log | 56.1 | 55.9 | 55.9 | 56.6 |
| Idle KB/s sent per central node: mean, maximum | 2.8, 2.8 | 3.2, 3.2 | 4.9, 6.4 | 5.3, 10.7 |

The replays last 6 to 17 s, and their code is not fully compiled: the JIT compilers use another 46 to 96% of the nodes' CPU time.
With eight shards, 24 compilers, 18 site nodes and the link proxy share 8 CPUs, which may limit the rate.
