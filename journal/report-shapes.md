# Report shapes

[docs/report-shapes.md](../docs/report-shapes.md) describes the result.

## Problem

A pivot table took four reports, each with its own snapshot, and disagreed with itself in 39 of 100 tries under live traffic. A list of 1,500 pairs of a creative and a
placement was 3,000 filters, each of which tested every row.

## Where each shape is computed

The merge has many shortcuts whose proofs know sums and ratios. Teaching them more kinds of rows would have touched each proof, on shards and on serving tables.
So the coordinator composes the new shapes from plain queries on one session, and neither the shards nor the tables know them.

| Shape | Method | Not chosen |
|---|---|---|
| Subtotals | One more query for each grouping | Adding up the report's own rows, which is wrong under `limit` and `having`, and reads finer rollups than a subtotal needs |
| `limit_per` | All groups pass through the coordinator in ranges of their hashes. It keeps the leaders of each partition, and adds the rest to its others. Few large partitions get one pruned top-N each instead, which was not timed. | A top-N for each of many small partitions, which would read the rows once for each |
| Distinct counts | The groups of the report's keys and the dimension, counted range by range. If a limit has selected the rows, their keys become filters. | Sketches, which are not exact and cannot subtract a correction |
| Hours and weekdays | The filter divides the range before planning. | A predicate on rows. The engine evaluates time predicates once for each time *key*, so two hours of one day would have shared a result. The price is that `any` cannot mix these filters with others. |
| Lists of combinations | One `in` for each dimension, which skips blocks, and then one lookup of the row's combination | Rewriting the list as a tree of ordinary filters, whose size depends on how the pairs overlap |

Subtotals and others are rows with a column that names their grouping, instead of part of the summary. The summary is copied into headers and replicated descriptors, where a million rows do not fit.

## Measured

One shard of real processes with 1M raw events, 50,000 creatives and 30,000 placements, on a busy machine. Each figure is the median of five requests over HTTP in one run, and of three for the slow one.
CPU time is that of the three central nodes without their compilers.

| Query | CPU ms | Wall ms | Release 0.3.0: CPU; wall |
|---|---|---|---|
| One list of 1,500 placements | 31 | 21 | 46; 17 |
| Two lists of 1,500 | 43 | 30 | 62; 26 |
| 1,500 pairs | 93 | 93 | 18,162; 7,329 |
| Top 100 of 658,000 groups by cost | 218 | 83 | |
| The same with two subtotals | 225 | 88 | |
| The same ordered by a formula | 763 | 344 | |
| Three rows for each of 200 campaigns, with others | Not valid: threads ended | 677 | |
| Distinct publishers by campaign | 253 | 184 | |
| By campaign; from 9 to 17 o'clock | 16; 29 | 18; 29 | |
| 43,200 minutes | 166 | 241 | |

The pairs cost three times one list. The request has 4,500 filters, which the coordinator and each shard parse; that share was not isolated. Nothing was timed on several shards or at production's density.

## Open

- `limit_per` with many partitions fetches one range at a time, through the coordinator. So do the distinct counts that the holders of tables [cannot count in place](slowest-scans.md).
- Minutes read raw rows, so the largest advertiser's day is 12 billion rows in production. It needs a small rollup by minute.
- A request's formulas were first interned for ever, like the schema's. They are now held weakly. Comparing metrics by value instead made every `==` on a metric a warning.
