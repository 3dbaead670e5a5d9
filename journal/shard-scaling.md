# Scaling from one shard to eight

## Problem

Ingest and large queries should reach 80% of linear with one core per central node. They do not.

## Runs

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

## Changes

| Finding | Change | Gain by itself |
|---|---|---|
| A mirror spends 0.23 µs splitting an event, and sends 103 bytes of it three times. The largest site's mirror would do that for 30% of all events. | Three mirrors per group, assigned without collisions. All runs have this. | Not measured: the six runs of the comparison exceeded their timeout. |
| In A, half of the CPU was idle during scans. With 24 coordinators, few saw two queries of one advertiser at once, so most kept to its preferred replica. | Replicas report busy advertisers, whose queries then rotate, equally on all shards. | In simulation (`ReplicaBalanceTest`), with the next change: 69% to 99% utilization. |
| Probes every 25 ms outnumbered calls. | A response counts as a probe, and the interval grows with a session's age, up to 200 ms. | There, 11.3 to 5.0 messages per call. |
| In B, each event crossed the link 20 times. The fresh lane completed an increment only when all of it was cached at once, so it fetched a burst larger than the cache in a loop. | An increment shrinks as its batches arrive. | 1.5 to 1.0 times the saved bytes in `MirroringTest`. |
| Three mirrors tripled idle traffic. | Two of them send a quarter of the idle checkpoints. | 6.0 to 3.5 KB/s per node at 42 nodes. |

## Wrong guesses

- The JIT compiler still took 38% of a one-core node's samples during A's queries. Moving it to the shared CPUs and dropping
  the warm-up, in B, made eight shards slower: the replay ran on cold code, and one replica started a needless row repair.
- The machine was suspected, but independent threads reached 93% of linear in B. In C the control was 27% slower than in B.

## Open

- A row costs 57 to 88% more CPU on eight shards than on one. Messages, the merge, and coordinator code that warms up
  eight times more slowly are candidates; no profile of warm code separates them.
- In C, the busiest node's CPU time allows 2.6M events/s including compaction. The replay lasts only seconds, so window growth and the link proxy may also limit it.
- Real nodes of eight shards sent 21 to 24 KB/s seconds after the load in B and C, against 9.6 in A and 3.5 in simulation. The cause is unknown.
