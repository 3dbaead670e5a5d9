# Storage layout and deduplication

## Problem

Each of three replicas deduplicates, stores and rolls up every event, so the store's CPU time counts
three times. The goals were 1 µs per event and replica, 28 raw bytes per event, a flat heap, and 32 GB
of deduplication memory for 7.5 billion events. Late events reach 48 hours of partitions at every flush.

## Decisions

These were reasoned, not built both ways.

- **Rows are sorted by advertiser, time and identity hash**, not by campaign and creative. The rows are
  then their own deduplication index, where a hash index would add about 4 bytes per event. Time ranges
  are row ranges, and merges mostly concatenate. The price is that a filter on one campaign must scan the
  advertiser's ad column unless a rollup serves it. Those are the slowest dashboards.
- **A segment is any time range within a day**, not an hour partition. A flush of live traffic writes a
  handful of files instead of 48. Cutting the dense range away from the late rows means that a fresh
  event probes only the newest filters.
- **Dictionaries are replica-wide**, so merges and rollups are integer work. Codes are wider than
  per-segment ones would be. A size limit starts a new generation and moves the old one to a mapped file.
- **Void rows and retractions have their own row ranges**, so no scan tests a flag per row.
- **Rollups are separate files that name a set of segments.** A production day has about 300 segments.
  Merging only their rollups gives day cells without rewriting raw rows.
- **Blocks are verified at every read.** Verifying once would serve wrong sums from a page that went
  bad later. The filter spends one byte in eight on parity for the same reason: a lost bit is a double count.
- **The memtable retains the folded chunks**, with one list of references per advertiser. A snapshot
  copies one count per list, and a small advertiser's query touches only its own rows.

## Where the time goes

CPU-time profile of `StoreBenchmark`, 28M events over 48 hours on a 32-core machine, before the last two
changes below. The rooflines are estimates, at 10 ns per overlapped cache miss and 1 ns per column value
and pass.

| Stage | Roofline, ns per event | Measured |
|---|---|---|
| Dictionary lookups | 60 | 250 |
| Encoding and hashing rows | 20 | 70 |
| Memtable insertion, serial | 25 | 105 |
| Flush: sort, gather, filter, digest, pack, write | 90 | 270 |
| One merge | 70 | 230 |
| Rollups | 80 | 260 |

The profile is flat, with no method above 5% of the total, and every stage is three to four times its estimate.
The store ends at 1.14 to 1.29 µs, so it **misses the 1 µs goal**. The dictionary and the insertion read
data that another core has just written; decoding a batch in the task that folds it is the next thing to try.

## What was tried

| Change | Effect by itself |
|---|---|
| SIMD bit unpacking with lane permutes | Code columns 1.1–1.3 → 0.4–0.9 ns per value, checksum included. Ingest unchanged. It is off without the C2 compiler, which the Vector API needs. |
| Dictionary on the heap, for huge pages | **No gain; reverted.** Fold pool 755, 814, 824 ns against 769, 833, 962 ns off-heap, for 107 MiB more heap. TLB misses were a wrong guess. |
| At most 8 preparation tasks per step instead of one per batch; sort keys computed in the parallel stage; a lagging flush on 3 cores | Measured only together: fold pool 892–908 → 769–833 ns, and 2.3M → 2.5–2.7M events/s. |
| Lookups sorted by advertiser, reading identity columns first | No visible gain at one batch per task (4.9–6.7 µs per replayed event). With the larger tasks, 3.2–4.8 µs. |
| A merge inherits the sum of its inputs' digests | Background 500–576 → 349–488 ns. The same runs also had earlier idle compaction. A merge now checks only its event count. |
| Sequential reads copy up to 16 KB at once, not one block | All eight columns: 5.0–5.25 → 4.05–4.46 ns per row. Single columns are within the noise. |

The first run on each fresh machine was 15 to 20% slower than the rest; the third row leaves it out.

A replayed event that is already flushed still costs 2 to 5 µs, because its lookup copies and verifies
about 14 KB of blocks. That is 50 ns per event at 1% retries, but a replay made only of repeats folds at
about 1.2M events/s.
