# One sender must not delay the others

The goal is that no sender raises the others' saved-to-visible p99 above 5 s. The figures are of single runs with one site and one shard on four cores of a busy machine,
beside 15,000 or 20,000 ordinary events a second. All totals were exact.

| Sender | Before | After |
|---|---|---|
| 40,000 differing copies a second of one identity, for 40 s | 4.1 s | 0.5 s |
| Then 100 a second | 5.4 s, and 147 s in an earlier run with 6.5M copies | 0.4 s |
| 1% of the events over 400 days | 10 s, in an earlier run on six cores | 1.2 s |
| 5,000 events a second with eight new random values of 240 bytes | 31 s | 1.5 s |
| 500 events a second over 4,000 days | 47 s, with the fix for 400 days | 12 to 40 s in three runs; then **6.3 and 4.8 s: at the limit** |

## Many bodies of one identity

Each fold task read and hashed all stored bodies of an identity to find one. Segments now order a sort key's superseded rows by body hash, and add those hashes to the filter. A new body costs a probe, and a
repeated one an interpolation search. Merges cancel retractions by that order too, so they no longer hold all bodies in memory.

The format leaves that order open, and no file records it. The writer knows it; after a restart or a copy, the first lookup among over 16 bodies reads the segment's superseded rows once to check it.
Bodies that an earlier release left unordered are still all read, also after a merge with them.

A cap on the bodies would have made the listed bodies depend on the order of arrival. An index on the heap would grow with the sender's traffic.

## Many days

Each flush writes a segment for each of its days, so all their merges are due together. From 512 waiting partitions all folds stopped, and each tiny merge wrote the manifest.

- Only a day's partitions beyond 16 now stop folds. Bulk folds also pass small jobs, since a replica that lags receives live events in bulk.
- A worker takes many small jobs and commits them once.
- With 4,000 days a flush synced files for 50 to 90 s, until the next memtable was full. Up to eight threads now write them, which gave 12 s.
- Selecting jobs then took 44% of the event loop's samples. [Pacing it](options/paced-job-selection.patch), with batches of 256 jobs, gave 17 s and was dropped. The three replicas nearly saturated the four cores in these runs.

- A flush now waits one more interval for each 256 days in its memtable, and job selection skips the days that have not changed. That gave 6.3 and 4.8 s, and at most 0.5 s at p50, with
  `bin/benchmark steady --event-rate 15000 --batch-size 1000 --backfill-days 4000`, a cold JIT compiler and no reconciliation.

A reconciliation of thousands of changed days is still slow: it passes over the memtable for each. The other cause that remains is one file per day and flush. A segment that may span sparse days would remove it, but is a new format.

## Long random values

They fill a dictionary generation every few seconds, and folds wait for its conversion. Of that, 80% trained symbol tables in a `HashMap` whose keys collided.
A primitive table gives the same symbols in 50 ms instead of 410.
