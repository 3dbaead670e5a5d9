# The cost of expensive ad hoc queries

## Problem

With [cubes](cubes.md), the query mix needed 169 cores per shard, against a target of 64. The 80 ad hoc queries below the most expensive 1% took about 70% of the budgeted ad hoc time.

All figures are single runs of [the shard-day benchmark](../docs/performance.md#the-shard-day-benchmark) on 16 cores of a 32-core machine, whose other half
ran unrelated load tests. Differences below 10% may be noise. Temporary instrumentation logged each round and pass of every query, with its rows and thread time.
That log found most of what follows. The profile was flat, and no method had more than 8%.

## Roofline

On this machine a lookup in a table within the L1 cache takes 0.43 ns a row, and adding two sums to a cached group 1.25 ns. Copying a leaf's columns from memory,
verifying and unpacking them took 19% of the profile at the start, and 17% near the end. A filter that rejects nearly every row costs 3 ns a row, and
a row that reaches a hash table 20 to 40 ns. The mean fell from 15 ns to 8, which is the prototype's speed. No single kernel is worth more than a few percent now.

## Steps

| Change | Gain by itself |
|---|---|
| Filters as bit masks with SIMD; one table per scan from a cube's codes to key digits and hashes | With the next row, 12% of 1,093 queries. That run was short of memory, so the gain is uncertain. |
| Spilled rows are replaced by their groups when memory fills | 19 to 10 s for 1.9M groups, which had needed five passes |
| More splits on the ad and inventory axes, fewer on client and time | Half of the rows under one filter on publishers. Two queries that filter on geography or client read 1.4 and 2.5 times more, partly because the rollups changed. |
| A lookup reads only the leaves that can hold one of its groups | With the row above, 6.5 to 0.2 billion rows for 1,013 groups on four axes, and 3.0 to 1.4 on three |
| The benchmark's day is sealed, so codes are in value order | Not separated |
| **All of these** | **Half** of the time of 642 queries |
| Only selected values are decoded; a leaf belongs to one morsel or sample; one day nominates the cells above a minimum | 11% of 33 expensive queries |
| `conversion_rate` is proven by either of its sums | 3.7 to 0.8 s |
| No threshold algorithm if `having` rejects the largest groups | 5.5 to between 0.3 and 1.8 s |
| Hashes are tested per group instead of per row, where most rows pass | With the next row, 17 to 7.6 s for one pass |
| An impression row's count and cost share a word | 10% of the 33 queries |
| Cells are nominated across time buckets; a hash table that mostly finds its keys does not write | 11% of 1,200 queries |
| A filter is subtracted under a key cutoff too, and two on one axis together | 9.8 to 2.1 s, and 25 to 7.5 s |
| The cost of clicks alone bounds a maximum of `cpc_micros` | Three queries, from over 27 to 36 s to 0.6, 4 and 21 s |

The 2,000 ad hoc queries that needed 169 cores now need **57**, but they guided these changes. On 2,000 unseen ones the mix needs **74**.
The earlier code was not run on those, and it ran on all 32 cores, where a thread may be slower.

The base table had been split by quarter hour first, because each part of a build reads all raw rows of its time range. That left about ten slices for each other axis.
It now has about 16 ranges of time. With a 10 GB heap, a raw row of the large advertiser is read up to 80 times, and sealing its day without the verification took 1.3 µs per event.
The earlier cube alone took 1.0. A larger heap has larger parts, and so fewer reads.

## Failures and wrong guesses

- **Memory latency is not the limit.** Ordering stripes by inventory, and touching the next leaves' columns in advance, each changed the 33 queries by under 1% (`options/leaf-locality.patch`).
- **A better choice of rollups would gain little.** Two builds of the same rows chose different large tables, because sizes are estimated from 192 probes. In a model with exact sizes,
  the same greedy choice lowered the large advertiser's cost by 4%, and exchanging tables afterwards by 7%. Less weight on hours raised it by 2%.
- A lookup first read a whole stripe if its groups were expected to hit every leaf. Leading groups cluster, so one lookup read 2.5 billion rows instead of 1.4.
- The first measurement of voids showed 3.9 times the cost. The benchmark had pinned its one snapshot before the new tuples had common codes. A node pins one per query.
- Aggregating the same subtree of all days together was not built. Every day of the benchmark has the same bytes and groups, so it would have shown a gain that real days lack.

## Merging all groups

From the profile of 1,200 queries, in µs per group and shard: 0.17 to fingerprint and index the groups, 0.05 to select a range, 0.015 to encode and decode, and 0.02 to merge.
That is **0.26**, against a target of 0.1. Equal shards flatter the last part. Most of the first part is cache misses on the values' hashes, because groups arrive in hash order.

## Disk reads

Instrumentation logged one in 256 of the 4 KB pages that each of 6,800 dashboard and 1,200 ad hoc queries read. Each repeated day counted as separate files, and so did each
advertiser that a stored one stands for. The queries were shuffled and replayed through a least-recently-used cache, and the second half was counted.
[Capacity](../docs/capacity.md#queries) has the result. No disk was timed.

## What limits it now

- A top-N by a sum on three axes, and the lookup of its winners, read the rows of the most frequent values. Those lie in most leaves of a base table, which has 82% as many rows as there are events.
  Rollups of only the frequent values would serve them, and were not built.
- The edges of a range, and days in another zone than the advertiser's, come from hourly tables or the base table. They often have more rows than all whole days together.
- A descending ratio still reads every impression in range, and merges all groups if over a million have a click.
