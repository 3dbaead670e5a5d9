# The change feed

## Problem

A void changed 4 of 120 exported rows, and the only way to find them was to export everything again. `GET /v1/changes` must list
the (advertiser, hour) pairs that may have changed since a cursor, on any replica, across splits, rebuilds and rewritten files.

## Options

Only the last one was built.

| Option | Result |
|---|---|
| A journal of pairs per flush | It is local to a replica, and a split or rebuild loses it. |
| A cutoff on the time of saving, which travels with each row | Misses rows from a slow clock, a stalled append, a site at feature level 1, or a repair. |
| The cutoff, and a list of late batches in each manifest | The first design. Every path that copies rows or files must carry the list, and one omission is a silent miss. |
| A stored digest per pair for each cursor | 29M pairs for 13 months, replicated. |
| The cutoff, and a checksum of everything saved before it | Chosen. The cutoff is only an optimization, and the checksum verifies it. No node keeps state for a cursor. |

The cutoff is the minimum watermark less 2 s. The checksum is a sketch of 128 sums of hour digests: one for each of the last 56 hours,
and three shared ones for an older hour. Digests are in the segments' footers and add up over shards, so no file layout matters.

## Traps

- **A correction changes the digest of an old body,** because a superseded body hashes differently. Every void would have listed all
  advertisers. Footers now store the difference, and the sketch ignores which body wins.
- **A row repair stores rows before their coverage.** The feed can see a row that its `min_watermark` does not name, and the refetch can
  miss it on another replica. Whenever the next sketch gains or loses a row, the feed therefore waits for a later watermark and returns
  that coverage. If there is none, it invalidates those hours in the next cursor. Waiting only after a checksum difference missed a row
  that a slow clock had stamped between the two cutoffs.
- **A first cursor cannot tell which hours have such rows.** Invalidating only the recent hours missed a backfill. Invalidating all
  would list everything on every call while a site is cut off. The cursor instead holds a hash of the delayed groups' coverage, and all
  hours are invalidated when that changes. Until then no replica that the feed has read claims the row's batch.
- **A wrong rollup changes no digest,** and a client may have read the faulty replica while the feed read a good one. Reconciliation
  records repaired days in a replicated document, whose tokens are added to the sketch. A fold's days are recorded before it, and
  withdrawn if it adds nothing, because the audit also sends batches that are complete. After a crash they are listed until the next
  reconciliation. A replica also records each day before replacing it, because a merge can detect wrong rows too.
- **A fault that nothing detects cannot be listed.** A file with valid checksums and wrong sums is the only evidence of the answers that
  it gave. Recounting every input before a merge would narrow the gap at the cost of a recount per merge, but a lost disk, or a fault
  in memory during one query, leaves nothing to recount. Only verifying each answer on a second replica would help, and not against a
  bug that both have. That is a property of reports, not of the feed.
- **A store forgets an advertiser with its last dictionary,** so expiry had no id to list. The ids do not fit in a cursor, and a 410 for
  each raised floor means a full load every day. A node therefore adds new advertisers to a replicated document before it returns a
  cursor. A replica records its own [before it expires a day](bugs/change-feed-omissions.md).
- **Pages read different snapshots.** Each page checks the first page's sketch again, and invalidates the hours that differ.
- **A purge removes digests that nobody can recompute,** so it hides any other difference in those hours, and they are listed for all
  advertisers. Skipping the check would be cheap and almost always right. Avoiding both needs digests by advertiser, or a record of the purged ones.
- **The first fault test could not fail.** It passed with the sketch disabled, because the simulated nodes' fixed skews put no row before
  a cutoff. With a quarter of the batches stamped up to a minute early, that mutation fails on the first seed. Without it,
  30 seeds each pass with topology changes, with tiers and with sealing.
- **An old cursor can fall inside a sealed day.** At the rate below, hashing half of a production shard's day would take minutes, so
  every retry would time out. Such a segment is now listed whole.

## Bulk export

Pages of JSON reopen the scan for every 10,000 events. The export keeps one cursor per shard in a pinned session, moves columnar
batches, and encodes row groups in parallel. It is not an asynchronous report: a production hour is far above `max_report_storage`.
The price is that a lost node restarts the file.

## Measurements

Single runs on a busy 2-core machine. Nothing was measured at production volume. CPU times of one thread, on 500,000 generated events:

| Operation | CPU time |
|---|---|
| The feed's scan, nothing changed | 0.1 to 0.6 ms |
| The same, every segment new | 3 to 7 ms |
| The same, both cutoffs inside every segment | 50 to 70 ms |
| Export of everything | 0.9 to 1.2 µs per event to read, and 2.0 to 2.4 µs to encode |
| The same without Parquet's column statistics | No gain, so they stay. |
| Export of two advertisers' 341 events | 98 to 110 ms, because it read every row; 13 to 19 ms after skipping other advertisers' sections |

On a real cluster with 2M events and 2,000 events/s, at a load average above 20, listings of 1,400 to 4,000 pairs took 0.09 to 0.51 s.
Exports of 327 and 1.78M events took 0.3 s and 63 s. The latter used 10 s of CPU time to read and encode 114 MB.
