# Restoring weakened tests

**Found by** an independent comparison of the fault tests' history, run by a model. Somebody who had not written the changes reviewed them.

## Restored

| Test | Change | Now |
|---|---|---|
| `DamageRunTest`, `WarehouseTest` | 4 seeds instead of 6, and 2 instead of 3 | 6 and 3 again, with the newer faults |
| The short history check | Polled the change feed and the counters every 5 s, and read only over HTTP/1.1 | Every second, and half of the reads over HTTP/2 |
| Corrupt rollup files of 0.1.0 | Untested since cubes replaced them | `ReleaseFixtureTest` flips a bit in each of a node's files. |
| Cluster tests | Waited for the nodes' documents before they stopped one | The wait hid a [bug](bugs/ready-before-documents-are-copied.md), and is gone. |
| The upgrade | CI had only files of 0.1.0 | `ReleaseFixtureTest` also opens and restores files of 0.2.0. `bin/test-upgrade` needs the git history, so CI skips it; it covers both releases. |

## Former tests that were wrong

**`RepairTest` without latency** started three replicas in turn, and required that only the last, with the largest disk, answers. Half of that was wrong: the first two can reach
each other before the third runs. They cannot tell it from a node that never returns, and the same promise required them to answer "with two running replicas". So no
system could keep the middle one silent for all timings. The other half, that the largest disk answers at once, [was not wrong](review-of-test-changes.md#the-restart-of-a-shard), and [holds again](bugs/staggered-restart.md).
The replacement has the former assertions in each case where they hold:

| Start | Assertions |
|---|---|
| All three before any poll, which the latency arranges | Unchanged |
| Each of the six ordered pairs, without latency; new | Within 1 s the larger disk answers, the smaller does not, and neither is ready. |
| All three in turn, without latency, 20 seeds | Within 1 s one answers. New: it is not the smallest, none is ready, and all batches end on the disks. |

The promise again says which replica answers, but is narrower than that of 0.1.0.

**`SharedAuditTest` and `ChangeRecoveryTest`** wait until one store has folded their events. The first counts audited events, which only the folded
batches have, and the second damages a dictionary file that an empty store lacks. Nothing promises that a given replica has folded an acknowledged event, so those waits stay.

## Reviews

| Change | Verdict |
|---|---|
| The history checker orders ties of advertiser and hour by number (66373ac7) | Right: the API orders ties by their keys, and 9 precedes 10. Exactly one order passes, as before. Skipping omitted groups that rank after a full answer's last row changes no verdict. It had no test; `RankingCheckerTest` is one. |
| The history checker accepts a damaged file's hash in place of its name (3620bc8a) | **Weaker**, and reverted. A repaired copy has the same hash, so one injection excused every later report of that content on the node, and an earlier report counted as the detection of a later injection. A backup now names the local file that it finds corrupt (`BackupTransferTest`). |
| `MutationTest` tries known seeds first | As strict. Each is among the 3,000 of the search, runs are deterministic, and the seed must still pass without the mutation. A known seed that stops detecting falls back to the whole search. |
