# Old raw rows in object storage

Raw rows are about 85% of a replica's bytes, on three disks, and old ones are rarely read. Expiring them
ends corrections and exact recounts. They should move to cheap storage and stay readable. The options
were compared by reasoning, and only the chosen ones were built. [Shared objects](shared-objects.md) later replaced
the layout and the scrub.

## What moves

| Option | Verdict |
|---|---|
| Whole segments, downloaded when needed | One correction fetches a whole file, and every late event needs the filters, so it fetches the day. |
| Parquet by hour, shared by the replicas | One copy instead of three, but a second reader, and replicas must agree when an hour is final. |
| The backup's chunks | No second upload, but a backup's lifetime would decide whether live data exists, and only one replica writes them. |
| A segment's row blocks only | Chosen. The rest of the file stays an ordinary segment whose blocks have negative offsets. Repair, backup, restore and scrub copy or check it unchanged, and reads gain one branch per copied window. |

A page is 1 MiB: a request costs tens of milliseconds whatever its size, and the columns of a row lie
within a stripe of about 1.8 MB. Pages have their own checksums. With only the block checksums, a damaged
object would mark the store as corrupt, and replicas that share the object would all stop.

## Folds

A fold step is shared by all batches, and cannot fail halfway, so it must not wait for the storage.

- Preparing the whole step on another pool and retrying if the view changed: starves, because every
  flush changes the view.
- Pinning the pages that a trial run touched: unbounded, at up to 2 MiB for each row.
- Chosen: read the matching rows before the step, and note which segments were searched. If the archived
  segments of those days differ when the step starts, read again.

The first sketch folded a batch's recent rows at once and only its old rows later, with the coverage. That
loses the recent rows if a peer's files are installed in between. So the later fold takes the whole batch,
and the early one only makes rows visible.

A day whose retractions refer to archived rows would have been rewritten forever, as no rewrite can cancel
them. Such days are now exempt.

## Deleting objects

A directory per node, as backups have, does not work: a rebuilt replica and a backup refer to another
node's objects. Deleting by date breaks the replica that still has to build long-term rollups from them.
So one node marks and sweeps. It needs an answer from every central node, and two sweeps a day apart.
Restored copies of a cluster need [more rules](storage-ownership.md).

## Finding lost objects

Page checksums are in the nodes' segment files, where `backup verify` cannot use them, and they would add an integer per
MiB to each backup manifest. So each object ends with its own name and checksum. A listing would find a missing object
for less, but not a corrupt one, so the scrub reads everything: 17 MB/s for 10 TB a week. A segment's id selects its time
in the interval, so a restart loses no progress. A replica does not repair itself, because its peers may share the object.

## Drill

Six, then twelve processes and SeaweedFS 4.18 on loopback, on two cores at a load average of about 7, so
the times are only upper bounds. 600,000 events in two days. Each total was compared with the input file.

| Step | Result |
|---|---|
| Archive | A replica's files shrank from 16.4 MB to 2.1 MB, and its segments by 92%. |
| Recount of all raw rows | Exact. 0.21 s from disk, 0.91 s from the archive, and 0.19 s when repeated. |
| Asynchronous report by three dimensions | Exact |
| The server paused with SIGSTOP, and 20,000 events replayed | New events appeared after 2.5, 0.5 and 0.2 s. Rollups answered. A raw report was refused after 8.6 s, and the next after 0.1 s. Current answers were `partial`. |
| The server resumed | Exact, with nothing counted twice |
| 2,002 archived events voided | Exact |
| Every central disk emptied, one node restored | Exact |
| The first day's raw rows expired, one advertiser purged, the shard split | Exact. No file of a central node had the advertiser's own publisher. 18 unreferenced segments were deleted, the backups verified, and a full reconciliation found no difference. |

Throughput against a remote bucket is not measured. Each thread fetches one page at a time, without
read-ahead, and two threads that miss the same page both fetch it: one replica read 17.5 MB of its 14.5.
The whole-system simulator does not use the archive; the store's seeded tests do, with outages and power
cuts.
