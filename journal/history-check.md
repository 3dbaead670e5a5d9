# History check

**Problem.** The simulator has no HTTP, threads or real files. A black-box check on real processes
must judge every answer at hundreds of thousands of events a second, mid-run ones included.

## The oracle

| Option | Verdict |
|---|---|
| Record each event, and recount for each answer | Not built: 30M events are about 10 GB, scanned once per answer. |
| Compare counts with bounds | Not built: a loss and a double count cancel. |
| One bit of a sum for each event | Not built: exact, but one report row per 63 events. |
| Blocks of up to 2,000 events, each a function of a seed, with its own creative | Chosen. A request is one line of the history, and a block is one report row. |

Revenue has a 13-bit field for each of five bodies of an identity, so a row says how many events count
with each body. Cost is a 32-bit hash. When a row's count is at either bound, the set of events is
determined and the cost sum must match. That applied to 97% of rows. A write is synced to the history
before it is sent. Only unacknowledged events are sent again at the end, as more would conceal a loss.

## Runs on a 32-core machine

Six sites and two shards. The clients share the machine.

| Run | Events/s offered | Result |
|---|---|---|
| 1. TLS, split, backup, reconciliation, faults | 400,000 | Stopped: over 90% of writes timed out. |
| 2. The same, with the client changes below | 250,000 | Stopped after 43M events: the split never ended. The 1,763 answers until then were right. |
| 3. Two power losses of the whole machine | 500,000 | Passed: 29.6M events, 867 answers. |
| 4. As run 2, with 10 queries a second instead of 20, and 8 s between a group's faults instead of 3 s | 250,000 | Passed: 28.8M events, 40 faults, 818 answers. The split took 97 s, and all 24 backups verified. |
| 5. Faults, with `log_retention=0s` | 500,000 | Stopped: the last replicas never reached the final watermark. Its answers were not checked. |

**Run 1** had one JDK HTTP client with 1,024 requests of 600 KB or more in flight, and its process
grew to 9 GB. Up to 30 JVMs each sized their pools for 32 cores. One client per node, eight requests
per node, `ActiveProcessorCount` and lower rates were changed together, so their separate gains are unknown.

**Run 2** found a product bug. `local` picked ports up to 27999, assuming that ephemeral ports start
at 32768. That machine's start at 16384, and a new node's port was taken before it could bind. Ports
are now below 16000.

**Run 4** shows that scheduled backups and reconciliation often fail, and are repeated later, while two
or more central nodes are unreachable. Reconciliation logged no difference, but many of its runs were
incomplete.

**Run 5.** A restarted replica copied a peer's files in 4 to 10 s. Meanwhile the sites deleted the next
batches, so it then needed a row repair: 55 s for 10.5M rows, and 68 s for 13.3M. Seven seconds after
the latter, the check began to pause replicas. A replica that lacks deleted batches has no source while
both peers are paused, and the queries were refused with `watermark_not_reached`. This cause is inferred
from the nodes' logs. A very short `log_retention` thus makes restarts under load slow.

The check was wrong, not the system: no promise covers a lagging replica whose peers are both down, and
it refused rather than answer short. Waiting for equal event counts was the first guess, but a replica can
have every event and still lack a batch of repeats. The check now waits until each replica's own watermark
is final, within the same time limit as before, and then reads as it did. A run with `log_retention=0s` then
passed, at 100,000 events/s on 8 cores.

## The public contract

A separate script made 185 assertions on formats, limits, error codes, scopes, conflict order, 64-bit
extremes, time zones, completeness and `max_outage` against a one-site cluster. None failed. It did not
cover results of a million rows.

## Review of changed fault tests

Somebody who had not written the changes compared each test before and after.

| Change | Verdict |
|---|---|
| The final reads wait for each replica's watermark before they pause its peers | As strict. The comparisons are the same, and a replica that never catches up still fails after five minutes. |
| `--max-clock-offset` | As strict by default, which is 0 and applies to every run on one machine. A larger value hides a watermark that is overstated by less than it. |
| The simulated operator publishes a lost topology version again | As strict: the command does the same, and the limits and seeds are unchanged. The simulated operator knows every installed version, whereas the command knows those that it has seen. |
| `ArchiveRecoveryTest` waits until the sites have deleted their logs | Stricter. The replicas can no longer fold the rows again instead of using the archive. |
| The simulator heals a cut link for removed nodes too | A fix of the harness, which left a cut in place after all faults had ended. |
| `RetentionTest` no longer expects a split to be refused after expiry | Splits are now allowed. `SplitAfterExpiryTest` checks their counts. |
| `MirrorAssignmentTest` | It checks a tighter balance, but no longer that adding a shard moves few groups. The assignment does not promise that any more. |
| The ingest overload scenario | Another workload: an open loop at five times the capacity, on one node, with padded events. It tests refusals more severely, but its rates say nothing about ordinary events. |

The check itself had a gap. It asked only for the large advertiser or for all, from 2020 on, so no home replica
could have answered. Each query now has a second one for the advertiser of a write near the watermark.

`IdleTrafficTest` changed later: it waits until new home replicas have copied from the shards before it measures.
Its limits are the same, and it now also requires every home replica to answer. The traffic of that first copy has no limit.

## Runs at commit c3cd5f1

Six sites and two shards with TLS, on a 32-core machine. Each was run once, and passed.

| Run | Seed | Events/s offered | Observations |
|---|---|---|---|
| Split, backup, reconciliation, home replicas, striped mirrors, faults | 492557062833150971 | 400,000 | The split took 103 s. The 8 retained backups verified, and no node logged a difference. 773 of 2,630 queries were refused with `shard_unavailable`; see below. |
| Faults with `log_retention=0s`, as in run 5 | 5182314756167041045 | 500,000 | Row repairs took up to 68 s. A shard with two killed replicas was ready again after 88 s. |
| Two power losses, with home replicas | -211835911095619730 at first | 400,000 | The first loss came late, during the final reads, so only the second interrupted writes. |

None of them used the archive, because the check's events are at most 48 hours old. Archived rows meet faults in the
simulator and in `ArchiveRecoveryTest` only, and the simulator does not run the archive's cleanup.

## Refusals after a whole shard restarts

The history with 29% refusals was not kept. The same command and seed at commit 761bf42 passed with 39 faults and no
`shard_unavailable` among 2,512 reads. Its timing differed, so that no fault killed all three replicas of a shard.

`--whole-shard-faults` makes every central fault do that. In one such run, 1,476 of 3,790 reads were refused, all
after one of four such kills of an active shard. That run was stopped after three minutes, and its answers were not checked. Three
outages lasted 7 to 12 s, until the JVMs were up. In the fourth, all three replicas ran and refused for another 53 s, so the
faults alone do not explain such a share. There were two causes.

| Cause | Evidence | Fix |
|---|---|---|
| A replica waited for the batches that a peer had folded since its own restart. The backlog lane supplies those last. | In `RepairTest`, with starts 2 s apart: 12.3 s to the first answer on a link of twice the write rate, and over 60 s at 0.8 times | It needs only what that peer found on its disk. Both cases take under 0.5 s. The run above already had this fix. |
| Each disk had batches that the others lacked, so all three waited. Their row repairs took 65 and 87 s on the saturated machine. | The 53 s above | The replica with the most batches on its disk answers at once, under its own watermarks. |

Requesting only the needed batches first was also in that run, did not prevent the outage, and was removed. The conditions for
`/readyz` are unchanged, and an old or empty disk still waits for any peer that has more. The check's report now counts the
refusals that no whole-shard fault explains.

## Reaching the peak rate

The runs above offered at most a third of the peak. These limits were in the check itself. They were changed together,
so their separate gains are unknown.

| Limit | Change |
|---|---|
| One block of 2,000 events per request. With 144 requests in flight, the peak needs a mean latency under 0.2 s. | At most 250 requests a second, so three blocks each at the peak |
| A request carried two retried parts, and each failure halves the parts, so the retry queue could overflow. | As many retried events as new ones |
| A growing `StringBuilder` allocated 1,738 bytes for an event of 358. | One slice is encoded at a time. The clients now take 2 to 3 cores at the peak, with TLS. |
| A query covered 384 blocks, which is only 0.5 s at the peak, and so could miss the watermark. | At least two seconds of writes |
| The load lasts until the split ends, and an event takes about 170 bytes in all copies, on a disk with 23 GB free. | `--max-final-event-rate` |

Compression was not tried, since it nearly doubles the Java client's CPU time. Two trials then offered 1.5M events/s for
60 s to six sites and two shards, with TLS, a split, backup, reconciliation and faults. Both were stopped before their final
reads. Their 1,801 and 373 answers had no violation.

| Trial | Events/s accepted | What took the CPU |
|---|---|---|
| 20 queries/s, 8 s between a group's faults, `log_retention=20s` | About 0.94M | JIT compilation 8 to 9 cores, queries up to 8, and collector threads 3 to 5 while starting nodes touched their heaps |
| 6 queries/s, 15 s, the default retention, no `AlwaysPreTouch` | 1.46M | JIT compilation 5 to 9 cores, folding 3 to 6, queries 2 to 5 |

The machine was saturated in both. The sites kept up in the second, but the twelve central nodes fell a minute behind, so most
answers were `partial`. Overload also causes work of its own:

- Lagging replicas each lack different batches. With a short `log_retention` the sites delete those, and the replicas then copy
  whole hours from each other: 24M to 28M rows, for a backlog of about a thousand batches.
- With the default retention, two nodes of one site were killed, and within 5 s five lagging replicas began such a copy. The 2 s
  before a row repair do not take a replica's own backlog into account. [Such a repair now ends early](bugs/stalled-row-repair.md).

## A failed seed

Seed 3300280 with `--tiers` failed at commit e4ba903, among the first 300 tried. A replica found an injected flipped bit and
refused queries at once, but its readiness is as of its last poll. The convergence check therefore pinned a snapshot of the corrupt store,
which threw. A corrupt store now counts as not converged, within the same 120 s. A second person confirmed that this is as strict.

## Runs at commit 699e6c6

| Run | Seed | Observations |
|---|---|---|
| As the second trial above | 5891861353758420588 | Passed. Its six intervals of 10 s accepted 0.72, 0.73, 0.57, 1.30, 1.25 and 1.14M events/s. Two central faults came in the first 9 s, while all code was cold, which may explain the difference from the trial. The split took 99 s. No query got `shard_unavailable`, the 8 retained backups verified, and no node logged a difference. The backups were on a memory file system. |
| Two power losses, after 22 s and 16 s of load, with home replicas and striped mirrors | -3445628927600608957 at first | Passed. The nodes' own unsynced log files lost all earlier lines. |

## A repair's timeout after refused connections

Of about 48,000 new seeds at that commit, 7080027 and 7201557 (`--tiers`) failed `CONVERGENCE`: an empty replica's file copy
stayed at 0 bytes for 120 s after all faults had ended. No answer was wrong.

A repair doubled its timeout after every failure. When the source had just been killed, refused connections raised it from 3 s to
768 s within 25 ms, before the peer's poll noticed. If a message was then lost, the copy waited for the whole timeout, and the replica
folded nothing meanwhile. Now only a timeout doubles it, with the same number of retries. Both seeds pass, and a case in
`RepairTest` fails without the change. The mirror's fetches already had this rule.

## A crash while a log file is salvaged

Of 100,000 further seeds after that fix, 8049701 failed `DURABILITY`. An injected bit flip had destroyed the last record of a sealed
log file. The node truncated the file, and crashed before it renamed it. Recovery trusts the range in a sealed file's name, so the
node listed the batch until it read the file again. No flipped bit remained, so the simulator counted the disk as intact.

The exposure is that of any corruption that has not been detected yet: the group has one copy fewer than it reports. The check
stays as it is. The remedy is to rename the file to `.open` before the truncation, since recovery reads open files. With it, all
100,000 seeds pass, as does another history check.

## Assumptions about fsync and memory mapping

- Data files and their directories are synced before a manifest names them. No failed fsync is retried on the same data.
- A repair closes a file between blocks. A descriptor that is opened after a failed write reports it only from Linux
  4.17, so the guarantees now require that version.
- Mapped files are never truncated, and each block is copied and verified before it is used.
- A failed read of an open or mapped file starts a repair; `replica-repair.md` says why other I/O errors do not.

## Review of the fault tests that changed after release 0.1.0

Somebody who had not written the changes compared each test with commit a66a132.

| Change | Verdict |
|---|---|
| The history model lets either of two overlapping conflicts win, and revises their events at the end | **Weaker.** The first part follows from the new rule. But the revision hid whether replicas had chosen the same winner, in just the case where they could differ, and would have hidden the loss of both copies. The lists of bodies below close that gap. |
| `RepairTest` adds 100 ms of latency while a shard restarts | **Narrower.** Without the latency, in 14 of 20 seeds the largest disk was not answering after 2 s: it waited for the middle one, which had reached only the smallest and answered. The promise named the wrong replica. In all 20, some replica answered within 1 s and all converged. The promise now says that, and a second test checks it with a staggered start. |
| `MutationTest` also accepts `SITE_LOSS` | As strict. Only an `InvariantViolation` has that text, and the pattern accepted those already. The run without the mutation moved into the runner. |
| `INVENTORY_QUORUM` exempts batches from before the loss of two disks | As strict. The exempt set is empty in every earlier scenario. In the new ones, `WATERMARK` still requires those batches until a declared loss covers them. |
| `ClockJumpTest` turns `WATERMARK` off while all clocks are wrong | A new scenario, outside the tolerated faults. No other test uses the switch. |
| `AccessControlTest` lets site credentials call `log.heartbeat` on a central node | As strict. The list is still exact, the response is empty, and the handler keeps only the caller's own group. Audit entries must now precede the response, which is stricter. |
| `SiteProtocolCompatibilityTest` ignores the heartbeat's response | As strict. Release 0.1.0 never sends the request. |
| `TierRunTest` and `IdleTrafficTest` no longer use home replicas | As strict for what remains, with the same seeds and limits. |
| `SharedAuditTest` expects errors while a node is down | Stricter. It requires errors that name only that node, and the same count of audited events. |
| `PollLoopTest` expects a stop at deleted records | Stricter. The old test required the silent skip. |
| The simulator's `REPLICA_CONTENTS` | Stricter. It also requires every superseded body and its first time of saving. |
| `TestCluster` waits until central nodes have copied each other's documents; `SharedAuditTest` and `ChangeRecoveryTest` wait until a store has folded | The same assertions, from a defined state. These tests no longer stop a node just after the cluster's start, when statements are refused, as `billing.md` says. |
| `ThreadedStoreTest` closes its store | The same assertions. |
| `CorruptionAndTransferTest` corrupts a cube instead of a rollup file | As strict for new files. It no longer covers the rollup files of release 0.1.0. |

The documents' caveats were read for remaining faults too. One was reproduced in the simulator, in 4 of 4 seeds: a central node that was
killed or only paused while fast clocks were corrected came back with a watermark an hour too late. It is now a case of `ClockJumpTest`.

## Checking the promises of release 0.2.0

| Promise | Check | Alternative |
|---|---|---|
| A log position includes its write | Each round reads the last 1 to 8 acknowledged writes at their joined positions, or at that of `GET /v1/watermark`. A pass needs rows that the watermarks alone did not require. | Older positions were not used: the watermarks have passed them, so they would prove nothing. |
| The first saved copy wins | Each replica lists the bodies of one event from every slice that has several. A slice is always sent whole. | Inferring the winner from the first replica's report was not built: it shows agreement, but not that the right copy won. |
| Small requests that share a batch | Eight concurrent requests of 1 to 7 events, with racing copies. One in 50 is abandoned early. | |
| Pruned top-N reports are exact | Returned rows have the usual limits, which reveal a missing shard's part. An omitted block is compared with the last row if the history determines its sums. | Limits on ratios of undetermined blocks were not built, since 97% of rows are determined. |

The first run with these checks, at commit cbc1df55 with seed 8215083360670980607, passed: three sites, TLS, a split, 25 faults, 12.4M events and 1,018 answers.
So did 5,000 new seeds from 9,000,001: 1,500 plain, 300 with `--tiers`, 300 with `--topology-changes`, 1,900 with `--site-loss`, and 1,000 clock jumps.
The first 400 of `--site-loss` were stopped after 80 s and looked like a hang. They had shared a saturated machine at low priority, and passed in 32 s alone.

The same command at commit 9c4f897d, with seed 7612805618433128642, passed too, and its 8 retained backups verified. `docs/guarantees.md` has its figures
and those of 11,400 further seeds. A disk of 8 GB limited the rate. The simulator shared the machine, and report p99 reached 22 s in one
interval, so the run says nothing about speed. One scheduled reconciliation failed because a peer no longer had a document that it had listed,
probably because it had just replaced it. That was not reproduced.

The last runs of release 0.1.0 had six sites and higher rates. The first is of commit ccd1362, and the others of 699e6c6. With the split's nodes,
30 JVMs saturated the machine, and the shards lagged by up to 2 minutes. Accepted rates include repeats and corrections. The end of each split, and the last
three central faults of each of those runs, fell in the period with the lower rate.

| Run | Events/s offered | Events/s accepted | Events | Faults | Answers checked | Violations |
|---|---|---|---|---|---|---|
| A shard split, and backup and reconciliation every 15 s | 1,500,000 for 60 s, then 100,000 for 100 s | **1,400,000** in seconds 8 to 58 | 80.1M | 23 | 932, of which 702 `partial` | 0 |
| The same | 1,500,000 for 60 s, then 100,000 for 54 s | **950,000** in those 60 s | 57.3M | 22 | 722, of which 425 `partial` | 0 |
| Power loss of every node under load, which drops unsynced writes; `log_retention=0s` | 600,000 | All | 29.8M | 2 | 1,036 | 0 |

## Checking sealed days, repair by day and the change feed

The check had two days of events, NDJSON over HTTP/1.1 and at most 100,000 groups, so it reached none of these protocols, and could not have said so.

| Question | Choice | Alternative |
|---|---|---|
| How to check any grouping during faults | Six days that never change after their load. The checker derives from the history that an answer's events were final. | Limits for each group, as by creative, would be wide for a country or device, and would hide a small error. |
| How to seal a day and then change it | Eight days take turns of 5 s, with a flush interval of 0.5 s. | By an estimate, uniform corrections would keep each day growing by more than the 1/512 that sealing waits for. |
| How to know that a mechanism ran | The history holds the nodes' logs and counters, and the list of required mechanisms. | |
| How to check the change feed | A copy by advertiser and hour. Most of its rows change once, so a missed change is not masked by a later one. | Checking each page would also bound the delay, and was not built. |
| Damage on all three replicas at once | Flipped bits, and then files deleted while all three are stopped | Flipped bits alone were found up to 40 s apart, so the repairs did not overlap. Files chosen before the kill were noticed in only 3 of 9 cases, probably because compaction had replaced them. |

The first run reported five wrong rankings. The checker was wrong: it ordered ties by advertiser and hour as text.

Each of these runs had a split, TLS and its data on a memory file system. The first four had two sites, and the others three.

| Commit | Seed | Cores, heap, events/s | Outcome |
|---|---|---|---|
| Before 9ed6b477 | 2619798662433140041 | 16, 1 GB, 200,000 | **Two parents of the split ran out of heap.** Stopped. Commit 9ed6b477 then bounded the readers that a source serves. |
| The same | 3483021383867848153 | 16, 1 GB, 200,000 | Stopped after three minutes, without reproducing that. |
| 51b6aa67 | -7181045516786681361 | 16, 1 GB, 100,000 | **No statement could be created for a sealed day.** Reconciliation named a sealed cube by its hash, but remembered only local file names as verified. Fixed. |
| b2544ba1 | -1419910532908944127 | 16, 1 GB, 100,000 | No wrong answer, but no statement before the last write, and so no adjustment. The run now changes billed days before its last statement. |
| be36e1e5 | 1610236987904076699 | 32, 1 GB, 300,000 | **Two parents ran out of heap again**, while repairing damaged days. Stopped. Not fixed. |
| be36e1e5 | 1930575917420631801 | 32, default, 300,000 | No wrong answer. The checker did not recognize one injected corruption, which a backup had reported by the file's hash. A command left from the previous run split the shard while it was nearly empty. |
| 1158915e | -7189457112186340984 | 32, 1.6 GB, 300,000 | Passed. The larger heap makes this another configuration, and no evidence that the fault is gone. |

The one heap dump had 779 MB of reachable objects, and no single owner: about 190 MB of memtables, of which snapshots of queries and exports
pinned 85; 120 MB of batches waiting for folds; 83 MB in the mirror; and at least 85 MB in the engine. The remedy is probably one budget that also counts pinned memtables.

### The cost in CI

The short run's seconds on two cores, with three seeds. The runs of one row were concurrent, on a machine with other work.

| Version | Before | After |
|---|---|---|
| The warehouse and the counters every second, and HTTP/2 to all nodes | 133 to 151 | 161 to 169 |
| Every 5 s | 94 to 110 | 107 to 124 |
| The same without bytecode verification, which was not kept | 90 to 105 | 103 to 110 |
| Every 5 s, and HTTP/2 only to site nodes | 137 to 164 | 129 to 151 |

## Review of the fault tests that changed after commit ad1682ef

Somebody who had not written the changes compared them, up to commit 1158915e.

| Change | Verdict |
|---|---|
| `DictionaryPurgeTest` searched the bytes of dictionaries that had become compressed | **Weaker**, and repaired. It now decodes them and their union, and must find the value there before the purge. |
| `ObjectStorageTest` uses SeaweedFS | Stricter where that is installed, as CI does, because it adds faults. **Skipped** elsewhere. |
| The short history check stripes every report that it can | **Narrower** for reports on one replica. The run with closed days and the simulator have both kinds. |
| `CorruptionAndTransferTest` expects a refusal only for the damaged day, and no watermark after a reduced coverage | The promise changed. The assertions of the three removed tests are in `reducesCoverageOnlyOnRequestAndThenDropsItsWatermarks`. |
| `ArchiveRecoveryTest` and `SharedStorageTest` create their own unreferenced objects | As strict. Replicas now share objects, so none arise otherwise. |
| `OwnershipTest` and its model | Stricter. They also protect the shared files of backups. |
| `ReconciliationTest` damages the last partition | Stricter. It asserts that the planted cube is stale, and checks the change feed. |
| `TimedCluster` queries a day instead of a millisecond | The same assertions. |
| `MutationTest` tries known seeds first | As strict. A mutation must still fail. |
| The simulator's `ANSWER`, `WATERMARK` and `RELEASE` | Stricter. They check totals, and the watermarks of a damaged store, which counts toward no release. |

## Runs of release 0.1.0 on 66 machines

Production's shape on 66 virtual machines of 2 cores and 8 GiB: six sites and 16 shards, with TLS. The
links are tunnels with an MTU of 9,000 that use the machines' cores, and processors differ by up to a
factor of 2. The machines had no SSH or systemd, so the script's commands for each host were recorded and
run there, and the unit's `ExecStart` was run directly.

| Site's share of the writes | Round trip | Link |
|---|---|---|
| 30% | 70 ms | 200 Mbit/s |
| 18% | 250 ms | 3.5 Mbit/s, about 1.6 times its write rate |
| 16%, 14% | 80, 90 ms | 100 Mbit/s |
| 12% | 150 ms | 100 Mbit/s, 1% packet loss |
| 10% | 2 ms | Unlimited |

The load is constant. One advertiser has 30% of it, and 4% of the writes are up to 48 h late. The
[scenarios](../docs/scenarios.md) time a sudden large advertiser and a burst of late events; these runs check only
that such events count exactly.

Both runs cut two links, and cut the power of single nodes, of a whole site and of a whole shard. Power
loss dropped unsynced writes.

| Run | Further faults | Events | Answers checked | Violations |
|---|---|---|---|---|
| 1, commit df55cc7 | A site machine and a central machine destroyed and replaced | 23.6M | 7,895 | 0 |
| 2, commit 0e2ea72 | A central node with an empty disk | 16.4M | 5,616 | 0 |

Figures are from run 2 unless marked. Queries sample freshness, so its figures are upper bounds.

| Situation | Result |
|---|---|
| Reports over 16 shards (run 1) | p50 39 ms, p99 193 ms, of 1,978 |
| Freshness p99 per 5 s, healthy links | Typically 0.5 to 1 s; 1 to 2 s with packet loss; 1 to 3 s on the narrow link |
| The largest site, after a 96 s cut | Drained within 5 s, with freshness of 2.3 s or less |
| The narrow link, after a 20 s cut | Drained in about 47 s. **Freshness missed its 5 s target in the first 11 s:** 4 to 15 s, and up to 46 s in the second in which the link returned. Afterwards it was 4.2 s or less. |
| Power loss of a whole site, for 3 s | Its watermark lagged by 7 s. |
| Power loss of a whole shard, for 4 s | Reports were refused for about 15 s. |
| Two destroyed machines (run 1) | Only reports sent to the destroyed one failed. Their replacements had caught up 3 and 10 s after installation. |
| A central node rebuilt from an empty disk | Report p99 was 2.4 s for one interval of 5 s, and 0.6 s for the next. |

## Long runs on one machine before release 0.4.0

One run of commit 1158915e, with the command below but a larger heap and another seed, had no violation. Three sites and two shards with TLS shared a saturated
32-core machine with the clients, and their data was on a memory file system. One shard was split. Central nodes had the default heap, 1.6 GB there.

| Measure | Count |
|---|---|
| Events: 4M in closed days, then 300,000 a second for 90 s and 20,000 for 16 s | 30.8M |
| Faults | 43 |
| Acknowledged requests | 25,666, of which half were columnar and half HTTP/2 |
| Answers | 1,377, of which 593 were `partial`, 497 top-N and 30 exports |
| Rows | 443,017 checked exactly, and 7,038 against bounds |
| Rows that only a log position required | 218 |
| Lists of an event's bodies | 36,054 |
| Sealed days | 91 built and 123 adopted; then 2.1M events were backfilled into them, and 93,000 corrected |
| Corruptions | 2 on one replica, and 4 on all three |
| Striped queries; ranges merged on the shards' nodes | At least 642; 49 |
| Rows of the warehouse | 14,663 |
| Statements | 3, with 12 adjustments. All were created after the faults, during which no request for one succeeded. |

The command below, with its 1 GB heaps, passed five times in a row on commit 9cbb1460, with both seeds that had exhausted them before the [memory budget](../docs/capacity.md#memory).
An earlier run on an overloaded machine failed, because it got no statement within 300 s. An earlier commit also passed once with 512 MB heaps at 100,000 events/s. [The journal](central-memory-budget.md) lists every run.
Commit 6443352a passed once with six sites, one shard and a real disk, at a requested 100,000 events/s.

```sh
export ADROLLUP_SITE_JAVA_OPTS="-XX:-AlwaysPreTouch -Xmx512m"
export ADROLLUP_CENTRAL_JAVA_OPTS="-XX:-AlwaysPreTouch -Xmx1g -XX:ActiveProcessorCount=6"
bin/history-check run --data-dir /tmp/check --history /tmp/check.ndjson --duration 90s \
  --event-rate 300000 --max-final-event-rate 20000 --query-rate 3 --closed-day-events 4000000 \
  --max-lag 5s --fault-interval 3s --command 'topology split-shard 0' --seed 1610236987904076699 \
  -- --sites us-east,eu-west,ap-south --shards 2 --tls --set log_disk_reserve=256MiB
```
