# SQL

**Problem.** No BI tool or notebook could connect, and a pivot built from four reports disagreed with itself in 39 of 100 tries. A second engine for events would double what has to be fast and right.

## Aggregates as weighted report rows

| Option | Outcome |
|---|---|
| Match statements against the shapes of the report API, and refuse the rest | Rejected on paper. Tools wrap every column in casts, `CASE` and subqueries, so most statements would miss. |
| Calcite or DuckDB over the raw export | Rejected. It reads every event, and Calcite wrapped `sum(bigint)` to a negative number in a trial. |
| Group a report by everything that the expressions distinguish, and evaluate them once for each of its rows | Chosen. |

One rule then covers `FILTER`, `CASE`, subtotals, distinct counts, names, conditions without a filter, and joins: a report's row stands for its events, and a sum of an expression that is linear in the
amounts follows from the row's sums (`GroupTotals`). Time is the hard part, because no report has exact times. `TimeUsage` finds buckets in which the expressions are constant. `TimeThresholds` finds the bounds of
a comparison such as `event_time::date >= X` by a binary search that evaluates the expression itself, so ranges have exactly the evaluator's semantics; it gives up where a clock that goes back makes the comparison true twice.

Requests are built as JSON and go through the HTTP route's parser. Limits, authorization, the currency check and declared fields thus exist once, and `EXPLAIN ANALYZE` can print them.

An aggregate that needs single events runs on the raw export, with the same bound as a report's rows. `GROUP BY type` without amounts is read from the counts, so that it can use rollups.

Subtotals, `limit_per`, formulas and distinct counts of the report API are not used. One finer report gives subtotals and distinct counts, at the price of `max_result_rows` on that report.
A formula is a double where PostgreSQL's quotient is an integer or a decimal, so their order can differ.

## The parser

JSqlParser accepts the union of many dialects. Given the text as written, it grouped `a || b + c` and `a * b ^ c` unlike PostgreSQL, and read the alias of `interval '1 day' y` as a unit.
So it receives a canonical text in which every name, type and literal is an index, and chains of operators are grouped again. Statements that differ only in literals share a cached tree.

**Wrong guess.** The canonical text first had one token on each line, to map errors back. A line with only `/` ends a statement in Oracle's dialect, so `SELECT 1 / 0` returned 1. The comparison with PostgreSQL found it in its first run.
Now the parser must reach the end of the text, and the translation must consume every name and literal.

## One snapshot

A statement with one report runs it like the HTTP route, so it can be striped. Any other keeps one session open for all reads, computes all rows before it sends the first, and starts again if the session is lost.
Raw events need a background session, and stream.

**Failure.** The session first took its advertiser from the first read, and restarted the statement when another one appeared. A correlated subquery over raw events met that after its first row had been sent. A session for raw events now covers all of the token's advertisers.

## Currencies

Tagging each value with its currency would be exact, but every operator would have to know, and a scheduled statement would start to fail with a new campaign. `AmountUsage` instead follows amounts through the plan,
finds the weakest grouping of any sum of each scan, and has the report API check that grouping. It refuses some statements that are safe, such as one that selects a single advertiser by name.

## The protocol

Each connection is a virtual thread on a blocking socket, not a Netty pipeline. Statements block on reports anyway, a blocked write is the backpressure, and a cursor is a suspended iterator.

**Failure.** Regular expressions first used the JDK's engine, on a text that counted each read as a step. A pattern of empty alternatives backtracks without reading, so it could not be cancelled. RE2/J takes linear time.

## Measurements

One shard with 1.5 million events, 1 GiB of heap on each central node, all processes on three cores of a busy machine.

**Overhead.** A top 50 by day and country over 1 to 12 days, 1,200 times in each of four ways in rotation, on one connection each. The table has the last 600. The clients were Python's `http.client` and libpq.

| Request | p50, ms | p90, ms |
|---|---|---|
| `POST /v1/query` | 9.99 | 17.3 |
| PostgreSQL protocol, with a cached tree | 10.05 | 16.5 |
| PostgreSQL protocol, a new text each time, with 12 more conditions | 11.10 | 20.1 |
| `POST /v1/sql` | 11.09 | 18.7 |

**Streaming.** The coordinator's live heap after a full collection, while a cursor fetched 50,000 rows at a time. 1.5 million raw events of 23 columns took at most 4.4 MB more than before, and 4.3 s of that node's CPU time.
A report of 777,462 rows took 24.5 MB throughout, which is the report itself.

**Comparison with PostgreSQL 15.** Seeds 0 to 3,999 of `PostgresComparisonTest` agree. One known difference is left out of its grammar: PostgreSQL treats two equal outputs in `ROLLUP (1, 2)` as different keys.

