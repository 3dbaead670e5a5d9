# The CPU cost of a dashboard query

**Problem.** Dashboards ran at 5,382 queries/s with 10M events and 1,345 with 100M. I suspected a cost per file or per
dictionary. That was wrong: at 60M events planning was 0.9% of a central node's CPU and scanning 61%. The large
advertiser's raw scans were limited by cache misses: tuple-to-value lookups 10%, hash probes 8%, cell bounds 5%.

## Roofline

In the L1 cache a lookup costs 0.33 ns per row and an indexed addition 0.52. "By country and device" needs two lookups and
one addition. The profile puts copying, checksumming and unpacking five columns, and the vector loops, at about 1.6 ns. So
this design's limit is about 2.8 ns, and its best runs take 3.7 to 4.1. Reading the 4 bytes per row alone would take
about 0.4 ns; getting near that needs fewer passes per row, such as generated code.

## Changes

CPU ns per row on one thread, 23M rows, best of seven (median in parentheses). The 2-core machine was busy, the versions
were not alternated, and the first three columns ran under a profiler: the last two columns differ mostly by noise.

| Shape | Before | A | B | Final |
|---|---|---|---|---|
| Country, device | 5.0 (6.8) | 3.8 (5.3) | 3.7 (4.6) | 4.1 (6.0) |
| Top publishers | 14.1 (15.2) | 5.5 (7.9) | | 6.1 (9.5) |
| Unselective filter | 8.3 (10.0) | 4.7 (5.5) | | 5.1 (6.4) |
| Selective filter | 4.1 (4.9) | 3.8 (4.2) | | 4.4 (4.6) |
| Day, publisher; top 1,000 | | 22.5 (29.6) | 7.8 (9.4) | 11.1 (13.7) |

**A** packs an event's count and cost into one word, in a plane per event type, so 100,000 publishers take 0.8 MB of cache
instead of 4 MB. That shows nearly alone in the publishers' row. An unselective filter sends rejected rows to unused slots
instead of compacting five columns. Batches start at block boundaries. The selective filter gained nothing measurable.

**B** aggregates one time bucket at a time. Codes follow the order of arrival, so frequent values are neighbours in an array,
and hashing had scattered them.

Not timed on their own: filling filter tables in parallel, skipping the lookup where value codes equal tuple codes, sampling
the selectivity to choose the method and the memory reservation, and four large queries per advertiser instead of two.

Through HTTP on 16 cores, with one shard of 60M events and one run each. The second column includes the store's and the
JVM options' changes of the same period.

| | Before | After |
|---|---|---|
| Dashboards, closed loop | 952/s, 14.1 ms of CPU each | 2,460/s, 5.4 ms |
| The mix, closed loop, from a cold start | 387/s, 36.3 ms | 761/s, 18.5 ms |
| Mix p50 / p99 at 700,000 events/s and 50 queries/s | 17 / 201 ms | 6 / 64 ms, but with 40M events |

Lowering the priority of backlogs costs little throughput: the p99 at 2,000 dashboards/s was 42 ms with it and 48 ms
without. At 2,400/s it was 132 ms with 0.3% refused, against 87 ms and none.

## Without gain

- Batches of 512 rows, to fit the L1 cache: no faster.
- Unrolling the additions (0.55 against 0.52 ns), and the Vector API's gather (0.41 against 0.33).
- Masking indexes to drop bounds checks (0.26 against 0.33) and `compress` for selections (0.05 against 0.34) would each
  gain about 3% of a query, and were left out.
- Longer kernel time slices for workers: the servers' p99 was 45 and 92 ms with them, and 87 and 53 ms without.
- A cache of closed partitions' results was not built. The tail consists of ad hoc and filtered queries that rarely repeat.

## What remains in the tail

Of the 30 slowest queries during ingest, about half were trivial ones, some of which coincided with young collections of
130 to 170 ms. Five were billing queries over rows that had no rollup yet.

A later trace at 1.5M events/s, 60 queries/s and 50M events, with 3 cores stolen by the host, had a dashboard p99 of 153 ms.
Of the 32 slowest dashboards, 25 started within two single seconds, in which all queries were slow and the nodes collected
garbage, and many read under 10,000 rows. A cache of closed partitions would not have helped them, so there is still none.
Three more were the large advertiser's latest days by publisher, with too few rows for an array on every thread. The
following changes came from that profile and one of allocations. Their effect on this p99 has not been measured.

- Such a query now uses arrays on fewer threads instead of hash tables on all.
- Hashes of dimension values are cached across queries. Computing group hashes was 11% of the query threads' time with two shards.
- The array pool evicts sizes that are no longer used. Once full, it had refused every other size.
- Threads wake each other in a tree, instead of the submitter waking up to 32.

## Data that is not cached

With read-ahead disabled, a query waited for one page after another: only long sequential reads were prefetched, a
window's copy ran past the prefetched range, and each batch probed the time column. A task now prefetches a column in all
of its row ranges when it first reads it, and planning runs four days per task.

One shard of 60M events on 32 cores, without HTTP. The files were evicted before each of 150 queries of the mix. Means of
two alternating runs of each version:

| | Before | After |
|---|---|---|
| Major page faults in planning; in scans | 102; 822 and 812 | 102; 40 |
| MB read | 5.2 | 5.5 |
| Planning, ms | 10.7, 11.0 | 5.7, 5.4 |
| Scanning, ms | 32.8, 33.9 | 12.2, 12.1 |
| p95 of the whole query, ms | 104, 111 | 41, 38 |
| The large advertiser's slowest ad hoc query, ms | 673, 719 | 237, 219 |

That query now reads about 0.7 GB/s of the disk's 1.2. The host may have cached the virtual disk, so slower disks should
gain more. The first version advised every scan separately, and a billing query's many scans of shared blocks made that
slow; neighbouring ranges are now joined. The comparison with ClickHouse under a 4 GiB cache has not been repeated.
