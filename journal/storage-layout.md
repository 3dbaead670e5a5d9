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

## Second pass: profiles of real central nodes

The three central nodes used 8 µs per event, while the micro-benchmark suggested 3.6. The table has async-profiler's CPU
samples of one node in `bin/benchmark run`: two sites, 16 virtual cores, 700,000 events/s for 20 s, after a 50M backfill.
Each change affects one stage, so its row is its own gain. Both columns are single runs, and the first was on a freshly started
machine, whose page faults are slow. Rooflines are estimates as above.

| Stage, ns per event | Roofline | Before | After | Change |
|---|---|---|---|---|
| Network and TLS | 40 | 215 | 79 | BoringSSL, outside the store |
| Decompress and decode | 45 | 96 | 68 | None in the store, so this shows the noise |
| Dictionary, 1.4 lookups | 60 | 245 | 130 | Hash collisions are resolved before entries are prefetched |
| Encode, hash, probe filters | 30 | 165 | 83 | The flushing memtable is probed only for times that it can hold |
| Insert | 25 | 190 | 49 | Chunks are sorted by advertiser, and listed as runs in one array |
| Flush | 90 | 380 | 268 | Runs are read in order and copied once; the filter is built in 32 parts |
| Merge segments | 0 | 200 | 12 | A full memtable's segment is final |
| Rollups | 80 | 80 | 92 | Built from 4M rows, not 8M |
| Garbage collection | 0 | 175 | 85 | Memtable rows are in 16 MiB arrays, which G1 does not copy (thread CPU times) |
| JIT compilation | 0 | 280 | 180 | None |

The three nodes together went from 7.4 to 4.1 µs in that window, with one query a second and compilation still running. The
backfill from a cold start went from 9.7 to 5.2 µs. Reconciliation and scrubs did not appear, since they run hourly and daily.

What explained the gap: a cache miss costs about 40 ns on these virtual machines even in a loop that overlaps them, where the
rooflines assumed 10. Setting one filter bit took 45 ns. The rest was work that the micro-benchmark does not count.

The micro-benchmark shows less of the gain. On 8 cores it went from 1.42 to 0.91 µs for 28.6M events in 10 days, and from 1.26 to
1.11 µs for 30M in 20 s, with pauses down from 2.6 to 0.3 s and from 1.0 to 0.8 s. On 32 cores it still shows 1.23 µs. That run
lasts 12 s from a cold start, beside 16 generator threads; why it gains nothing was not found.

| Other change | Effect by itself |
|---|---|
| Palette blocks for the ad column | 27.77 → 27.45 raw bytes per event, for 5 ns |
| 10-byte block headers | 25.81 → 25.62 bytes |
| A lagging flush split into three segments | **Replaced.** Compaction rewrote the small results; merges took 120 ns per event in a replay. The memtable now grows first, so that each task writes a large segment. |
| `madvise` on every sequential read | **Too costly:** 131 ns per event in a replay, mostly from point lookups that happened to be adjacent. Those no longer read ahead, and cached files are checked once in 16 times. |
| Sorted lookups that share their section and time search, and interpolate on the hash | Repeated events: 3.4 → 2.9 µs in sparse data, and 4.6 µs unchanged in dense data while `madvise` was in that path. Afterwards 2.5–2.6 and 3.0–4.3 µs. |

The trade-off of not rewriting: a backfilled day has 3 or 4 segments instead of one, so a raw query plans as many more scans.

**Repeated events remained slow.** The wrong guess was that searching dominated. It is the copying and verifying of blocks: 10,000
rows touch an estimated 1,000 blocks in each of 12 columns. Two options were not built. Comparing values in place without the checksum
gives up verification at every read. Dividing a whole step's lookups by advertiser would load each block once.

## Third pass: 2 µs for three replicas

Twice ClickHouse's events per CPU second leaves the three central nodes about 2.0 µs per event. **This pass did not reach it.**

Separate runs could not resolve the changes. `compare` with 40M events of history and 20 s at 1.5M events/s gave the central nodes
3.62 µs before them, 3.94 halfway (with a profiler) and 3.48 at the end (on 24 of the 32 cores, beside another load).
So old and new code ran as replicas of one shard, which fold the same events at the same time. The table has two clusters of 21 nodes on
24 cores, with opposite assignments: three nodes of each kind, over 36 s at 1.2M events/s with freshness probes and a profiler.
Rooflines are estimates, at 11 ns per random cache line and 1 ns per value and pass.

| ns per event and node | Roofline | Before | After |
|---|---|---|---|
| Decode | 45 | 78, 82, 84 | 80, 83, 75 |
| Dictionary | 30 | 147, 147, 140 | 85, 80, 85 |
| Encode and hash rows | 25 | 49, 49, 52 | 55, 62, 68 |
| Filters and lookups | 10 | 39, 34, 36 | 37, 39, 36 |
| Insert | 20 | 66, 60, 64 | 61, 61, 63 |
| Flush | 90 | 261, 263, 268 | 194, 205, 190 |
| **Fold pool,** by thread CPU time | 220 | 706, 699, 720 | 614, 636, 617 |
| Rollups and merges | 80 | 263, 272, 260 | 265, 265, 257 |
| Network | 40 | 115, 130, 118 | 114, 113, 127 |
| Event loop | | 117, 117, 135 | 127, 116, 119 |
| Compilers | | 149, 128, 150 | 163, 131, 134 |
| Collector | | 33, 37, 41 | 32, 37, 31 |
| **Whole process,** with the probes' queries | | 1,471, 1,458, 1,522 | 1,411, 1,381, 1,393 |

The fold pool gained 12% and the process 6%. The rollup change of [rollup-lattice.md](rollup-lattice.md) does not show.

### Each change by itself

These are profiles of one store on a busy 2-core machine, which decodes and folds 12M events at peak density after 5M of history. Runs at
different times differed by up to 25%, so the old and new code ran at the same time. Each change affects its own stages.

| Change | Stage | ns per event |
|---|---|---|
| Bodies are hashed in the fold, from the batch's own tuple hashes. The flush sums digests and collects sort keys in sequential passes. | Flush; row encoding | 294 → 224; 54 → 75 |
| Huge pages for the dictionary | Dictionary lookups | 115 → 103, which is within the noise |
| A write-once cache with each short tuple in the cache line that its hash selects | Dictionary lookups | 103 → 70, for up to 32 MiB per group |
| Decompression into a pooled buffer | Decoding | 80 → 77, and 80 bytes less garbage |
| A step's lookups are divided by advertiser and sorted into the segment's order | Whole fold of a repeated event, dense; sparse | 3,021 → 1,432; 1,930 → 1,296 |

With less load on the machine, the last change gave 1,741 → 1,273 and 1,087 → 1,127, in separate runs. A repeated event now spends
more on decoding single values than on loading blocks. It still costs about 1.5 times a new one.

### What failed

| Attempt | Result |
|---|---|
| Tasks of 28,000 rows instead of 8,192, with chunks of 16,384 or 32,768 | Fold pool 664 → 645 and 647 ns, on three nodes of one cluster. Cold cores were a wrong guess. |
| `MaxTenuringThreshold=1` with 8 collector threads; 0 with 4 | Collector 32 → 27; 55 ns, in the same run. The expensive pauses came from resizing the heap, which now has a fixed size. |
| Compiler thresholds divided by five | Compilation 87 → 178 ns, and no stage was faster. |
| Encoding and hashing 64 rows at a time, within the L1 cache | 61 → 72 ns |
| Hashing the next tuples while a dictionary load waits | 102 → 218 ns |
| Loading index slots 24 rows ahead inside the insertion loop | 72 → 153 ns |
| Gathering rows for the flush without a prefetch loop | 48 → 66 ns |
| Aligning memtable rows to cache lines | No change: one 17-byte id widens all rows of its chunk to 72 bytes. |
| Dropping the rows after the newest segment before the search by day | 27 → 28 ns |

Java has no prefetch instruction, and a plain load blocks retirement. So cache misses overlap only in a loop that does nothing else.
Such a loop takes 11 to 12 ns per random line of a 64 MB array, with 128 or 512 loads at a time.

### What is left

The profile is flat, and the largest remaining step is to share work among replicas. If one replica flushed and
rolled up for all, two would save those stages and pay for a transfer. But each replica has its own dictionary codes and flush boundaries, so
files can be adopted only as a whole snapshot. Sharing them needs one writer per shard, and with it a failover. That was not built.

## Two faults

**No rollups after a backfill.** This was reported as lasting until a restart, which did not reproduce. With the old code and a
10,442-event file, the flush ended 10.1 s after the load and the rollups appeared at 12.9 s. In between, every gauge showed an idle
store, and the benchmark took 2 s of that for completion. The status now counts days with pending work.

**Unbounded files.** With its workers held back in a test, a store now stops folding below 700 segments. The backlog is the inputs of
the merges that the policy would start now. A plain segment count would stop a store that holds many days and has nothing to merge.

## Measured costs of release 0.1.0

All figures are single runs on a 32-core AMD EPYC virtual machine that also generated the events.
`benchmarks.store.StoreBenchmark DIRECTORY EVENTS SPAN` loads one store in batches of 2,000.

| | 28.6M events in 2 days | 30M in 20 s |
|---|---|---|
| Cores | 32 | 32 |
| CPU per event, through compaction, without GC and JIT threads | 1.23 µs | 1.23 µs |
| Events folded per second | 3.3M | 3.4M |
| Compaction after the last flush | 3.6 s | 2.9 s |
| CPU per repeated event that is already flushed | 2.5–2.6 µs | 3.0–4.3 µs |
| Raw bytes per event, with a random 16-byte id | 26.9 | 25.6 |
| Filter, rollup and dictionary bytes per event | 2.0, 4.8, 0.8 | 2.0, 1.3, 0.8 |
| Live heap afterwards, with the generator | 173 MiB | 174 MiB |
| Large advertiser's dashboard and ad hoc queries that use a rollup | 96%, 21% | 98%, 21% |

That table is from an earlier version. With 0.1.0, in a cluster of 21 nodes on 24 cores at 1.2M events/s, a central node takes 0.62 µs per event
to decode, fold and flush, and 0.26 µs for rollups and merges. On a 2-core machine, a repeated event that is already flushed takes 1.1 to 1.4 µs,
about 1.5 times a new one.

In a 100 s run of 21 nodes that was offered 1.5M events/s, at most two compactions were seen running at once, and the replicas'
lag was under 1 s after the first 15 s. The sites accepted only 1.33M events/s in that run, for a reason that was not found.

### Replay

`bin/benchmark replay --data-dir DIRECTORY --events 35000000` starts one site and one shard. It cuts the link, fills
the site's log, and times from the heal until all three replicas show every event, reconnection included. The link
has no added latency, and no queries run. Every advertiser's totals were exact (seed 848374208).

| Round | Events per second | CPU per event on the three central nodes, through compaction |
|---|---|---|
| 1, from a cold start | 3.1M | 6.3 µs |
| 2 | 3.7M | 4.5 µs |
| 3 | 4.1M | 4.2 µs |
| 8.75M events sent again | 1.4M | 8.2 µs |

### Production density

A production shard receives 2.5 billion events a day, which no test machine could store for 35 days.
`bin/benchmark projection` generates one such day of the largest advertisers, and counts each rollup's rows with
sketches that err by about 1%. It applies the store's rules for keeping rollups, and plans 200,000 queries of the mix
over 35 days, the last three without day cells. From the third advertiser on, a raw scan of all 35 days takes under 3 s.

| Seed 41 | Without wide rollups | With them |
|---|---|---|
| Large advertiser's dashboard queries that use a rollup; mean rows per shard | 99.3%; 81M | 100%; 12M |
| Its ad hoc queries | 40%; 8.0 billion | 80%; 3.8 billion |
| Its rollup rows per event | 0.54 | 2.47 |
| Whole mix over 3 s, if a rollup row costs 1, 1.5 or 2 raw rows | 1.96% | 0.92%, 1.06%, 1.21% |

So the target of 1% is **not clearly met**. The projection assumes 60M raw rows per CPU second, cached data, and all
32 cores of one replica per shard for one query. The relative cost of a wide rollup's row is not measured. At 3.8 billion
rows per shard, 48 nodes sustain about 1.5 such queries a second, where a mix of 500 queries/s has 19.

A real store with four hours of the large advertiser at this density (`-DlargeAdvertiserOnly=true`, 125M events, 8 cores)
served 61% of its ad hoc queries from hour cells. Its rollups took 11 bytes and 1.3 µs for each of that advertiser's events.
Day cells of wide rollups have not been built at this size.
