# Cubes

## Problem

At the density of production, release 0.1.0 answers most of the largest advertiser's ad hoc queries from 750M raw rows a day.
[The shard-day benchmark](../docs/performance.md#the-shard-day-benchmark) measured its store and engine on a 32-core machine, with 600 dashboard
and 300 ad hoc queries and a 10 s timeout. The large advertiser's compaction was stopped after 18 minutes, so some of its rollups were missing.

| | 0.1.0 |
|---|---|
| Cores per shard at 500 queries/s | At least 1,163: 49 for dashboards and 1,114 for ad hoc queries |
| Ad hoc queries over 10 s | 13 of 300 |
| Mean CPU seconds, the large advertiser's dashboards / ad hoc queries | 0.34 / 38 |
| Rollup bytes per event, large advertiser / others | 13.5 / 5.9 |

## Roofline

The budget is 64 cores for 425 dashboard and 75 ad hoc queries a second. With 10 cores for dashboards, an ad hoc query may take 0.72 CPU seconds.
A bare loop over decoded arrays takes 1.8 ns a row with few groups, and 4.5 ns with a group per publisher. An insert into a hash table
that exceeds the cache takes 77 ns. So the mean query may read 160M to 400M rows if its groups fit in the cache, and 9M if they do not.
A month of the large advertiser is 22 billion rows on each shard. No kernel closes that gap: a query must read under 1% of them.

## Decision

Each day has a base table per advertiser and event type, and rollups chosen under a byte budget. All are k-d trees over the same five axes
([Storage](../docs/storage.md#cubes)). A top-N turns its order and limit into a filter ([Query engine](../docs/query-engine.md#top-n-on-one-shard)).

- Tables are per event type, so a leaf has three measures instead of five, and an order by conversions reads only conversions.
- Codes are local to a file and ordered by value, so a cutoff key or a prefix is a range of codes.
- A level is a set of dimensions, not a parent in a hierarchy. A creative that occurs in two campaigns has two codes.
- Rollups are chosen from sampled sizes and a generic model of queries, in which each dimension occurs independently. The benchmark's mix is not an input.
- Day cells are cut at the advertiser's midnight. Otherwise a month in a local zone would read hour cells for every day.

## Steps

Each row is one run. A cancelled query counts with the CPU time that it had used, so a shorter timeout lowers the figure, and only rows
with the same timeout are comparable.

| Change | Timeout | Cores, at least |
|---|---|---|
| 0.1.0 | 10 s | 1,163 |
| Cubes and pruning | 3 s | 391 |
| One thread evaluates a filter into a bit set | 1 s | 225 |
| Other query weights, and three frequency tiers of publishers | 1 s | 210 |
| A longer warm-up, and fewer threads for sparse arrays | 1 s | 195 |
| No tiers, and 11.6 bytes per event instead of 10.0 | 1 s | 184 |
| [Proofs in the merge](shard-merge.md) | 1 s | 103 |
| A second round of rollups, and days minus their edges | 1 s | 92 |

The rows with a 1 s timeout have the same 500 ad hoc queries. The last step read as many rows as the one before, so its gain may be noise.
The final run had 2,000 new queries and a 10 s timeout, which cancelled none outside the most expensive 1%, and needed **169 cores**.
The short timeout and the small sample had hidden much of the tail.

The first builder computed each rollup from its smallest stored parent, at 2.7 µs per event. Temporary intermediate tables brought that to 0.88 to 1.09 µs.

## Failures and wrong guesses

- The filter table was first filled lazily by all threads. They invalidated each other's cache lines.
- Ordering publishers by frequency tier before their value was meant to cluster the large ones. Queries ordered by key read 48% more rows, and those ordered by a sum gained nothing.
- Touching a leaf's cache lines before decoding it gained nothing.
- Bounds from marginals rarely applied while each shard was asked for at least 520 groups, because the 520th sum is a low threshold.
- A rollup that replaced a slightly smaller one could be replaced in turn, until a narrow query read a far wider table. A second round now spends the last 2% of the budget on those queries.
- The first outliers were code that was not yet compiled, which is far slower on 32 threads than on one.

## What limited it

In the final run the median ad hoc query takes 0.13 CPU seconds and the mean of the cheapest 99% takes 2.0, so the cost is in the tail: 66 of 2,000
took over a second on 32 cores. The mean query reads 135M rows, within the roofline, but at 15 ns each. The tail has three kinds of query:

- An order by a descending ratio, or a `having` that small groups satisfy, has no bound. Every group is hashed, at up to 300 ns a row.
- Keys and filters on three or more axes find no rollup, and a filter that most rows pass skips few leaves. They read 3 to 15 billion rows.
- A failed proof reads the same rows again.

[A later entry](ad-hoc-tail.md) continues from here.

## Not tried

- Keeping each leaf's largest sum, so that a threshold skips leaves without a marginal.
- Reading the same region of all days together, so that their groups stay in the cache.

## Known gaps

A build allocates 9 bytes per tuple of the dictionary, however few rows it has.
