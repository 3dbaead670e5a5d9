# How a replica catches up

**Problem.** A replica can get missing batches from a mirror, from a peer's rows or from a peer's
files. The costs differ by orders of magnitude. These are estimates for 16 shards at mean load.

| Source | After 10 minutes down | For an empty disk |
|---|---|---|
| Mirror, from the sites | 280 million events over the links; a sixteenth is used | Impossible beyond `log_retention` |
| Rows of differing hours | 5 billion rows, because late events touch all of the last 48 hours | 88 billion rows, decoded and folded |
| Files | The whole store | The whole store, at disk speed |

The first guess was that comparing hour digests makes the peer the cheap source. Late events defeat
that. So mirrors are the default up to 30 minutes of lag, files are used when more than half is
missing, and rows cover the rest and every case in which a site is unreachable.

A row repair stops as soon as mirrors have supplied its coverage. Its trigger was too eager at
first: on a machine with a load average above 30, one timed-out read started a repair of 77,800
rows, which added load. The mirror's problem must now last 2 s too.

The sections up to [Recovery that costs what was lost](#recovery-that-costs-what-was-lost) describe the design before sealed days.

## Corrupt stores

Requiring that the peer's snapshot contains the local coverage can block forever: the corrupt
replica may be the only one that folded an unacknowledged batch whose writer's disk has died. When
both peers are ready, the local store is treated as an empty disk instead.

### Copying only the damaged days

One flipped bit used to cause a copy of the whole store: by estimate 2.8 TB for a production shard, and twice
the disk space.

| Option | Verdict |
|---|---|
| Copy the same file from a peer | Impossible: replicas flush and compact independently. |
| Drop the day, then repair rows by digest | Not built. The last 48 hours always differ, so it folds 7 billion rows, which is slower than copying every file. |
| Take the peer's files of that day, with their dictionaries | Chosen. It copies about a 35th. |

The store keeps its own durable coverage, because the other days hold no more than that. The peer's day may hold
further events, which later count as duplicates.

One of 15,000 simulator seeds then found an overstated watermark. A fold that carried only a watermark had waited
behind a full memtable, and ran after the repair had reduced the coverage. Discarding a corrupt store had always had
this fault, but 100,000 seeds had not hit it. A repair now fails all waiting folds.

### Read errors

A bad sector used to start no repair. A scrub failed and logged it. A mapped read raised SIGBUS, whose `InternalError`
halted the node; a start verifies only the newest 256 MB, so the same query could halt it again and again.

| Option | Verdict |
|---|---|
| Any `IOException` marks the store corrupt | Rejected: running out of descriptors could disable all three replicas. |
| Only a failed read of an open descriptor does | Chosen. It has its own exception type, so no message is parsed. |
| Catch the `InternalError` and continue | Rejected. The JVM skips the faulting load and throws later, at any point of that thread, so a fold may have used arbitrary bytes. |
| Halt, leave a marker, and verify all files at the next start | Chosen. It also clears a transient error that hit all three replicas. |

The test truncates a mapped file, which raises the same signal. No test uses a failing device.

## Speed of a rebuild

Targets: half of the disk's speed, and report p99 at most doubled. `bin/benchmark scenario rebuild` ran with one site,
one shard, 770 MB, 30,000 events/s and 50 queries/s. Each row is one 8-core machine for all six nodes and the driver,
whose disk wrote 208 to 260 MB/s with `dd conv=fsync`. The copy's time includes the peer's flush, verification and a cold JVM.

| Version | Copy, share of disk speed | Report p99 before | Until ready | In the next 20 s |
|---|---|---|---|---|
| Sync at each file's end | 38% | 39 ms | 327 ms | |
| | 50% | 37 ms | 105 ms | |
| Sync every 16 MiB during the transfer; also BoringSSL | 52% | 71 ms | 120 ms | 432 ms |
| | 39% | 40 ms | 199 ms | 487 ms |
| And the warm-up | 71% | 40 ms | 125 ms | 94 ms |
| | 47% | 72 ms | 98 ms | 260 ms |

The gain of the earlier syncs is within the machines' variation. The guess that the copy hurts reports most was wrong:
they were slowest once the new replica answered, with cold code. A started replica with 500,000 events or more now
runs cheap local reports for up to 15 s, and meanwhile reports a high load, so that coordinators prefer its peers. It
still answers if they do not.

Both targets were still missed on 32 cores with 24 nodes at 400,000 events/s: 962 MB took 4.9 s, a sixth of that disk's
1.2 GB/s, and report p99 rose from 125 to 921 ms until the node was ready.

### Profile of the copy

These are single runs on a 32-core virtual machine, with async-profiler. The JVM's start, 3 s, is not part of the copy.

| Version | Size | Until the peer lists its files | Transfer | Then | Total |
|---|---|---|---|---|---|
| The peer flushes; the files are copied; the dictionary is loaded | 721 MB | 0.6 s | 1.45 s | 1.9 s | 3.9 s |
| Rounds, the first during the flush; the load overlaps the copy; 8 files at a time | 727 MB | 0.15 s | 1.3 s | 1.1 s | 2.5 s |
| And one load task per column; four connections | 729 MB | 0.4 s | 1.9 s | 0.3 s | 2.6 s |

The guess that verification or the supplier's event loop cost much was wrong: the one took 0.1 CPU seconds,
and the other was at most 30% busy. Hashing a dictionary of 23 MB on one cold thread took longer than the transfer.
The one connection's thread was 90% busy, hence four. Their gain is not shown: in the third row's series, `write` took 3.5 CPU seconds
per GB, and in the second's 0.4, probably because the host had yet to map the pages of the file cache.

Two changes matter only at production size, and are unmeasured. The supplier read through a mapping without read-ahead, so
an uncached file cost one fault per page; it now reads a descriptor. And further rounds replace the hour of batches
that would cross the site links again after an hour's copy.

Alternating runs on another 32-core machine, without the profiler, both with `-Xms4g -Xmx4g` and `--warmup-seconds 30`. Its disk wrote
1.6 to 1.7 GB/s, except 0.3 before the first run.

| Commit | Copy | Ready after | Report p99 before | Until ready | In the next 12 s |
|---|---|---|---|---|---|
| 2be1631, the first version above | | 6.0, 5.3, 5.5 s | 86, 56, 71 ms | 90, 105, 99 ms | 92, 119, 108 ms |
| 2a2d9b4, the third | 620 MB in 1.57, 1.51, 1.51 s | 4.3, 4.0, 4.1 s | 91, 81, 140 ms | 116, 97, 139 ms | 159, 165, 125 ms |

That is a quarter of the disk's speed, so the target is missed. In its first second the new JVM mostly loads classes and interprets
Jackson and Netty. Not tried: direct I/O, which would leave the file cache cold for queries, and keeping mirror work off the new node.

### Report latency

The 921 ms did not recur in 11 rebuilds, four of them with the old code. The likely cause is a collector pause in which the heap
grew (`garbage-collector.md`), not the copy. The seconds after the node is ready are worse: 162, 410 and 332 ms in three
successive rebuilds, against 76 ms before the first. The profile showed two bugs.

- The warm-up looked for advertisers in the last 30 s or more. Under load that always exceeded its cost limit, so it
  planned that query for 15 s, executed nothing, and logged the plans as queries. It now searches for a period that is cheap enough, and
  also runs the merge.
- It raised the reported load only at its next poll after the catch-up. Scans reached the cold engine then, used 11 cores for half a second, and two reports took 1.5 s.


With both fixed, report p99 in the 12 s after readiness was 69, 79 and 98 ms in three runs, against 69, 37 and 111 ms before the
rebuild. The copy reached 15 to 25% of that machine's disk speed.

## Recovery that costs what was lost

**Problem.** All of the above was tested on a few hundred megabytes. Reading the code for 3.7 TB per node gave hours for a 31-minute outage,
for one bad block and for a split. `RecoveryCostTest` reproduced each fault in the simulator, on commit ad1682e and on the new code. Its history is 3 or 30 closed days
of 600 events; for the outage, 1,800 or 18,000 events in a day that late events reach. The link to the replica carries 500 KB/s.

| Fault | Before: 1 and 10 times the history | After |
|---|---|---|
| One corrupt segment: bytes sent | 23 and 43 KB | 21 and 21 KB |
| The same: bytes read after the start | 83 and 618 KB | 20 and 20 KB |
| 400 missed events: bytes sent | 213 and 562 KB | 172 and 172 KB |
| The same: time until ready | 0.5 and 1.3 s | 0.5 and 0.5 s |
| Three replicas, damaged in different days | Not repaired in 120 s | 0.5 and 0.5 s |
| Three replicas, damaged in one day | Not repaired in 120 s | 10.7 and 10.7 s, of which 10 s wait for a peer |
| All messages in two minutes, after 16 and 160 weeks of restarts | 1.67 and 3.09 MB | 1.56 and 1.56 MB |

### Missed rows

| Option | Verdict |
|---|---|
| Always use mirrors within `log_retention` | Rejected. The links carry all 16 shards' events again, and a cut link still needs a peer. |
| Peers keep recent batches | Rejected: a second log on every replica. |
| Send the rows saved after the watermark | Rejected. A slow site clock would lose rows silently. |
| Digests by hour and by time of saving together | Not built: up to 70,000 cells for a day's outage. |
| Digests by time of saving for recent rows, and by hour for the rest | Chosen. Every row is in exactly one cell, so a wrong boundary costs only time. |

An hour's digest changes when one of its rows is superseded, so each correction would have cost its hour. The summary hashes superseded rows as winners.
The export does not merge runs or apply retractions: a retracted row is still a saved copy, and folding it changes nothing. That makes cursors independent.

### Damaged days

A day is damaged exactly while the manifest names a corrupt file of it. The first design moved such days from the manifest to the marker file. Losing
that one file would then have made a missing day look empty.

Deferring a damaged day's batches can deadlock: replica A has batch x, B has y, both touch both damaged days, and neither may copy the other's day.

| Option | Verdict |
|---|---|
| A coverage per day | Rejected. Watermarks, releases and row repairs would all need it. |
| Copy the peer's day, and drop x from the coverage | Rejected. It discards readable rows, which may exist nowhere else after a second fault. |
| Remove only the corrupt segment, and fold the peers' rows | Wrong: other segments may hold retractions of its rows. |
| Unite all readable rows in a temporary store; drop only the batches that cannot be shown complete | Chosen. It also repairs one day that is damaged on all three replicas. It folds the day three times, so it comes last. |

Random faults hardly reached the union: its mutation survived 22 seeds. The replica with the extra batches had usually not flushed them. With a flush first, the first seed finds it.

Not solved: after an unreadable mapped page the JVM does not say which file it was, so the next start still verifies all.

### Resuming a copy

A journal of received files would need a sync per file. Instead a file's local name is a hash of its content hash, or of its name on the peer, and it gets that name only once it is verified.
Dictionary logs are copied again, because replicas that were restored from one backup append different tuples under one name. After a crash at 75% of a 593 KB copy, 160 KB of files remained.

A split is the same copy with a filter per segment: a row and its retraction have one identity hash. Children install closed days one at a time, so that they can seal and archive
them; 13 months would not fit otherwise. A history check with 1 GB heaps then lost two parents to `OutOfMemoryError`. There is no heap dump, but the logs show that children whose
files were rejected once had fallen back to rows, and that their timed-out attempts had left about 13 sessions on one parent. Children now retry files for 45 s, and a source keeps one session per reader.

### Coverages

Every restart of a site node adds a stream. Reusing a stream after a restart would change the site log's safety rules, and folding ended streams into a summary needs agreement on it.
So the streams stay, and operations skip equal subtrees of a treap by their hashes. These are single runs of the set operations for one mirror response, on a busy 2-core machine:

| Weeks of restarts of 18 nodes | 1 | 16 | 156 |
|---|---|---|---|
| Sorted map | 4.0 µs | 23 µs | 323 µs |
| Treap | 3.0 µs | 6.1 µs | 7.3 µs |

Backup reports now name only the streams that a site node stores. That alone would make two nodes copy a deleted stream back and forth, so a node keeps what earlier reports said of the others.

### Speed of a rebuild and a split

One run of `bin/benchmark scenario rebuild split`: one site, one shard, 20M events, 30,000 events/s and 50 queries/s, with exact totals. All nodes and the driver shared
16 cores of a busy 32-core machine, and the data was on a memory file system that wrote 2.0 GB/s.

| | Copy | Report p99 before, and during |
|---|---|---|
| Rebuild | 768 MB in the first round's 1.27 s, on a cold JVM; then 0.1 s for the second round and 1.1 s to install | 29 and 52 ms |
| Split | Each of six children copied and filtered 844 MB, and built its cubes, in 26 to 29 s. The command took 52 s. | 44 and 627 ms |

The rebuild's transfer reached 30% of the file system's speed, so the target of half is still missed at this size. A child read about 0.8M of its parent's rows a second,
and kept half, on roughly two cores. Its steps of 210 MB fell from 6.8 to 2.6 s as the JVM warmed up. The children took the parents' cores, so this run does not show what a split
costs reports on separate machines. In the 8 s after the split, p99 was 1,065 ms.

A second attempt with 60M events and separate cores ended before its history was loaded.
