# Query kernels and top-N on one shard

## Problem

The p99 of the mix is set by the large advertiser's raw scans: 40 to 150 million rows, up to tens of
millions of groups, nearly always with a limit. Small queries must not wait behind them.

All figures come from `EngineBenchmark` on a 32-vCPU AMD EPYC machine, with 300 million events over
35 days, of which the scanned advertiser has 90 million. Each is the median of seven runs in one
process, with five metrics. B and C ran under a sampling profiler, and C on another VM of the same
type with a newer store. The versions were not alternated, so differences below about 15% are noise.

## Roofline

Single loops on 1,024 rows in the L1 cache, in ns per row, on the 2-core development machine:

| Loop | ns |
|---|---|
| Append a key digit; hash a key (both vectorized by the JIT compiler) | 0.06; 0.05 |
| Table lookup | 0.30 |
| Add to an indexed sum | 0.52 |
| Add a count and an amount | 0.71 |
| Selection vector, `positions[n] = i; n += table[code]` | 1.07 |
| The same with four loads before the stores (chosen) | 0.72 |
| The same through a 64-bit mask | 0.92 |
| The same with the Vector API's `compress` | 0.63 |

`compress` was not worth a second implementation. Unrolling the additions gained nothing (0.51).
"Group by country, device" should thus cost 1.5 ns plus decoding. It costs 6.1. Copying, checksumming
and unpacking cold blocks is probably most of the rest: a plain total, with no key, costs 4.0.

## Versions

CPU ns per row, and C's latency.

| Shape | A | B | C | C, ms |
|---|---|---|---|---|
| Total | 4.8 | 4.2 | 4.0 | 17 |
| Country, device | 7.7 | 7.1 | 6.1 | 23 |
| Hour, campaign; top 100 | 13.0 | 11.9 | 13.4 | 55 |
| Unselective filter, by publisher | 13.5 | 12.5 | 12.4 | 43 |
| Selective filter | 11.7 | 11.0 | 9.7 | 38 |
| `contains` filter | 9.1 | 9.4 | 6.7 | 24 |
| All publishers, no limit | 13.7 | 13.3 | 15.1 | 107 |
| Day, publisher; top 1,000 by cost | 21.0 | 21.7 | 16.7 | 63 |
| Creative, placement; top 100 by cost | 16.3 | 16.6 | 12.3 | 48 |
| The same groups by key | 11.7 | 12.3 | 7.5 | 41 |
| The same groups by `ctr` (no shortcut) | 47.9 | 43.5 | 50.4 | 168 |
| The same groups by fewest clicks | 98.5 | 98.0 | 7.4 | 40 |
| Creative, country, os by lowest cost (no shortcut) | 36.2 | 35.8 | 35.0 | 132 |
| Eleven dimensions; top 100 by cost | 23.2 | 21.8 | 23.0 | 86 |
| Hour and eleven dimensions by lowest `cpm_micros` | 76.8 | 73.3 | 55.1 | 181 |

**A** had dense arrays, partitioned hashing, cell bounds and key cutoffs. The `ctr` row is the cost
of the same groups without a shortcut, so cell bounds gain 3 to 4 times and key cutoffs 4 to 7 times.

**B** added a branch-free hash probe, a vectorized spill, pooled arrays and selection by rank before
sorting. I expected the probe to halve the hash path; the gain was within noise. The tables of 1,024
partitions took about 6 MB each, so the loop was waiting for memory, not for branches.

**C** followed B's profile:

- Looking up a tuple's value in an off-heap `MemorySegment` was the hottest line, at 9%. It now reads
  a heap array. That shows alone in "country, device": 7.1 to 6.1.
- Bounds use 2^16 cells (512 KB) instead of 2^18 when a sample shows enough outliers. With the
  previous change: 16.6 to 12.3.
- "Fewest clicks" ties millions of groups at 0, and each tie compared strings. Since 0 is the
  minimum, the keys decide, and the key cutoff applies: 98 to 7.4.
- Partitions are split a second time into tables that fit the L2 cache. That paid when nearly every
  row is a group (73 to 55), and not for skewed keys (43.5 to 50.4), whose hot groups were cached
  anyway. It stays because it lowers the worst case.
- A billing month spent about 200 ms planning in one thread. Planning by day in parallel brought the
  median billing query from 174 to 53 ms.

After C, filters over many rows were indexed by tuple, the merge's hash probes were batched, and the
candidate cells went from 2 to 4 per result row, because top-1,000 queries cost 29 ns per row, which
suggests a second pass. These three changes were not timed on their own.

## The mix

3,000 queries one at a time, version C, without HTTP or ingest:

| Class | p50 ms | p99 ms | Read some rollup: larger lattice | Smaller lattice |
|---|---|---|---|---|
| Dashboard | 2.0 | 15 | 69% | 57% |
| Dashboard, large advertiser | 2.8 | 86 | 96% | 88% |
| Ad hoc | 4.8 | 45 | 16% | 10% |
| Ad hoc, large advertiser | 25 | 110 | 33% | 26% |
| Billing | 53 | 79 | 100% | 100% |
| All | 2.3 | 69 | 68% | 58% |

The latencies are with the smaller lattice. With the larger one, under B, the large advertiser's
dashboard p99 was 32 ms. Its zone is not UTC, so day cells cannot serve its days, and without hour
cells a month by day and publisher is 77 million raw rows.

## Not chosen

- **Two-word keys** would double every kernel. Tuple codes and per-advertiser codes keep eleven
  dimensions and the hour within about 51 bits. Wider keys go through a shared, locked table.
  A full table once refused the query; it now splits the pass, like a full spill buffer.
- **Sorted dictionaries** would make string comparisons free, but a dictionary grows with every
  batch. A cached 8-byte prefix per code needs no maintenance.
- **Spilling to disk.** Reading the rows again for another part of the keys costs a few ns per row.
- **Checked or 128-bit additions.** Block magnitudes prove the absence of overflow for ordinary
  money, and the rare query that they do not cover starts again.

## Headroom

Queries without a shortcut cost 35 to 55 ns per row, spread evenly over spilling, reading slices,
probing and ranking. Sorting the final rows is serial: about 60 ms for 100,000 strings, and 30 ms or
more of a top-1,000 query's latency is outside its parallel stages.
