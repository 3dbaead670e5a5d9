# Statements without a zone

## Problem

Statements must continue within 30 s of a zone's loss. At a light load they paused for 8 to 26 s. On 22 machines at 375,000 events/s, with seven zone outages, only four were created in 480 s, and none after second 203.

## What they waited for

| Wait | Evidence | Change |
|---|---|---|
| The audit's lookups, at 0.4 to 0.6M events/s | In that run, each fallback left a larger backlog: 10M, 29M, then over 100M events. The first came without a fault, from two concurrent runs. | Replicas keep their sums until the batches are audited. Each interval is judged alone, two replicas of a shard suffice, and the sum of one that has copied from a peer may differ. |
| Lookups of the batches folded during each audit | 90,000 to 490,000 events, twice in every run | A replica waits for the audited batches before it answers, and remembers what the sites have confirmed. |
| A rejoining replica, which had to be verified because it answered | 32 s after a resume and 70 s after empty disks, on an overloaded machine | Two verified replicas suffice. A statement's polls tell all nodes which replicas lag. |
| A scheduled run with its 20 s timeouts, behind which statements queue | Read in the code | While a statement waits, every run has the short timeouts. |
| A changed snapshot counted as a replica's failure, so the query went on to the dead one | 4 to 8 s in the simulator's traces | The check returns a result instead. |
| The audit of a site that was cut off during the statement | 40 s, its timeout | The statement polls the sites, and starts again without that one. |
| A read that was in flight when its site was cut off | 20 s, its timeout, in seed 27 | It ends once a statement has found that node unreachable. |
| Each node finding out alone that a site is cut off | 5 s for each coordinator, and 2 s at each step of an audit | Nodes share and remember the timeouts. |

**Wrong guess.** The failure detector was the first suspect. Its changes alone left the simulated pauses of a lost zone as they were, at 11 to 26 s. The traces then showed the query that waited for the dead replica.

## Measured

The longest time without a statement in `bin/simulate --zones`, in simulated seconds. It includes the time before the failure, and backfills arrive every 250 ms, so a statement often needs two runs.
The simulator does not model the cost of sums or lookups.

| Failure | Seeds 0 to 15 before these changes | The same seeds after them | Seeds 0 to 47 |
|---|---|---|---|
| A zone is destroyed, paused or cut off | 10.6 to 21.5 | 9.0 to 16.8 | 6.8 to 17.4 |
| A zone is cut off with a site | 38.7 to 72.5 | 18.2 to 21.7 | 10.4 to 28.0 |

Reports paused for at most 0.4 s, of which 0.25 s is the client's interval.

`SumAuditRunTest` requires an audit without any lookup after concurrent runs, a killed coordinator, an empty disk, and under continuous ingest. With sums that are erased when read, the first two fail.

## What remained

[The continuous audit](continuous-audit.md) addresses these.

- A sum covers all sites. While one is cut off, the others' batches since the last audit are looked up, which can be an hour's. So are those around a purge. Sums by site group would end the first case.
- A statement of a new period waits for the sums of everything since the last run, although few batches have events of that period.
- At the peak on 48 central machines, [statements paused for 64 s](../docs/zones.md#measured) in one of six outages. The logs show the first run in six minutes, and no sum that it could use: with `log_retention=10s`, the sites had deleted
  most of each interval, so it looked up the rest. The run was probably needed because the zone that had returned on empty disks was still unverified. Verifying it in the background would
  add its unaudited batches to those that statements wait for, so the gate would also have to omit such a replica.
