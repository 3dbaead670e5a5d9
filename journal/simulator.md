# The whole-system simulator

## Problem

The replication, release and repair protocols are our own. The exhaustive model covers one event in one
group, and process tests reach few interleavings and cannot repeat one.

## Decisions

- **Mutations are bytecode rewrites in a test class loader.** Switches in production code could be left
  on, and rewritten messages cannot remove a rule that is local to a node. All mutations live in one
  loaded copy, so that they share a JIT warm-up.
- **Idle time is skipped.** A day of polling is millions of requests, against a few thousand for a seed.
- **A worker task can crash between any two disk operations.** Tasks run whole on the simulator's thread,
  so at first no crash could fall between a write and its fsync.
- **Checks run after the tasks of the node concerned**, and only when its state has changed. They take
  about a fifth of the CPU time; JSON takes another fifth, and the rest of the profile is flat.

## A passing run proved less than it seemed

The first 10,000 seeds all passed (94 s on 28 threads, 0.23 s of CPU each), but in the same run the
mutation test did not finish in 150 s. Earlier, with site logs alone, the removal of rule 1 had survived
205 seeds, while rules 2, 3 and 4 fell at seeds 14, 15 and 34. Its counterexample needs a peer to lose its
disk and catch up while the writer's fsync is outstanding, and an empty node can hardly do that: it has to
read old batches from the stalled disk. The fault now usually installs a disk that lacks only the current
write, delays that node's outgoing links more often, and sometimes crashes the stalled node. These were
changed together. With that fault and power outages alone, all ten mutations fail within 8 seeds.

## Bugs found

| Symptom | Cause | Frequency |
|---|---|---|
| A repriced event kept its old cost; a voided one left a row of zeros | The engine aggregated each dictionary generation separately and dropped groups with a count of 0. A retraction in a newer generation than its row has a count of 0 and a cost that is not. Generations now share one code space per query. | 20 of the first 43 seeds |
| A query failed with an internal error and no retry hint | A scan that discovered a corrupt block, with no other replica available, passed the store's exception on. It is now `replica_corrupt`, a 503. | One seed in several thousand |

It found none in the site log. One failure to converge (11 of 2,500 seeds) was the harness's: it replaced an
already replaced machine and left two old ones running.

The first bug needs `store_dictionary_size=16KB`, which half of the seeds had; the 10,000 seeds above ran
without it while the fix was pending. With it restored, the first attempt at 100,000 seeds stalled before
5,000: 31 threads allocated off-heap dictionary buffers faster than the JVM's one cleaner thread freed
them (80 million pending, 44 GB resident). One seed in 64 now has that size.

After that, and with most runs shortened from 15 to 10 simulated seconds, 100,000 seeds passed at 0.14 s of
CPU each. Two of 3,000 seeds with topology changes did not finish their change; whether the harness or the
product is at fault is open. `LongOutageTest` without skipping idle time was stopped unfinished after six minutes.

## Home replicas and the archive

The simulator had home replicas in a sixth of its seeds, but about one query in three could use them, nothing
counted the answers that did, and it had no archive, purge or expiry. `--tiers` adds those as a separate mode,
so that the existing seeds keep their workloads. In its first 60 seeds, 21% of the answers came from a home replica.

Those seeds passed, although reading the code had shown two wrong answers. Each now has its own test. After
the fixes, 6,000 seeds of this mode passed, as did 100,000 new ordinary seeds and 3,000 with topology changes.

| Symptom | Cause | Why 60 random seeds are not enough |
|---|---|---|
| A purged advertiser had a cost of -5 until the next flush | Planning hid its segments, but not the retractions and rows in the memtables. | It needs a query during a slow flush, and a correction in that memtable. |
| A home replica answered without events before its watermark | Its copy from the shards started at a floor computed from the wall clock, not at the store's own floor. | It needs a clock that jumps forward and back between two maintenance rounds. |

## The largest runs

400 seeds from 930,001 pass in each mode: with `--tiers` since the [fix of an expiry's race](bugs/expiry-diverges-replicas.md), and otherwise at commit f32b683b.

The largest run is of release 0.1.0 (commit ccd1362), as six concurrent processes on a 32-core machine:

| Seeds | Result | Size | Cost |
|---|---|---|---|
| 100,000 from 8,000,001 | All pass | 1.6 million faults, 8.8 million saved batches, 2.3 million checked answers (12% `partial`, 13% from rollups) | 772 s; 0.2 s of CPU a seed |
| 3,000 from 8,300,001, with `--topology-changes` | All pass | 64,000 faults, 147,000 checked answers | 0.6 s a seed |
| 3,000 from 8,200,001, with `--tiers` | All pass | 64,000 faults, 557,000 checked answers (19% from rollups), 68,000 archive objects | 0.8 s a seed |
