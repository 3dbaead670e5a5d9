# Each feature through each interface

**Problem.** Each feature of release 0.4.0 had been timed over HTTP, if at all. A user reaches it through SQL, a command, the Java client or the dashboard, and any of them can lose what the engine gains.

**Method.** The packaged archive ran one site and one shard on three cores of a busy 32-core machine, together with the clients. The data has five declared dimensions, a declared type, two amounts and two formulas:
6 million events over 30 days. The *small* advertiser has 3,000 of them, and the *large* one 3.6 million. Every report covers all days. There were no serving tables.
A figure is the median of three requests after a first one; those of commands and of the dashboard are single runs. The load average was 20 to 45, so only factors of two or more mean anything.

## Before the fixes

Milliseconds, for the small and then the large advertiser. A command includes about 800 ms for starting its JVM. The dashboard's time includes loading the page, or runs from the click.

| Feature | HTTP | Java client | `query` | psycopg | `POST /v1/sql` | `sql` | Dashboard |
|---|---|---|---|---|---|---|---|
| Two formulas by a declared dimension | 20; 66 | 18; 25 | 976; 795 | 28; 46 | 27; 39 | 811; 898 | 605; 664 |
| Top 100 of a dimension with `"rollup": false`, with 3 million values | 13; 1,533 | 14; 1,612 | 917; 2,027 | 26; 1,351 | 27; 1,258 | 1,051; 1,953 | 565; 2,878 |
| Subtotals; the dashboard's pivot | 17; 29 | 17; 22 | 866; 896 | 21; 22 | 23; 23 | 907; 844 | 292; 425 |
| Three publishers of each campaign | 10; 288 | 15; 380 | 814; 1,175 | 24; **1,095** | 23; **1,146** | 796; 1,930 | |
| Top 100 by a formula | 9; 24 | 16; 28 | 924; 1,091 | 13; 33 | 12; 32 | 734; 1,076 | |
| Distinct publishers by day | 14; 134 | 14; 102 | 1,112; 991 | 21; **537** | 21; **460** | 1,773; 1,378 | |
| By minute; one day in the dashboard | 49; 116 | 115; 193 | 1,048; 1,333 | 62; 455 | 72; 158 | 891; 1,347 | 250; 382 |
| Filters by hour and suffix | 11; 23 | 8; 29 | 961; 939 | 13; 52 | 14; 42 | 972; 843 | |
| 2,700 or 554,000 rows; the dashboard's CSV export | 7; 354 | 10; 773 | 930; **4,855** | 27; 4,917 | 14; 750 | 1,072; **4,633** | 960; 2,542 |

psycopg's 4.9 s are its own: psql took 0.54 s for those rows. The Java client and the dashboard ran after the fixes, which do not touch their paths.

| Operation | Small | Large |
|---|---|---|
| `schema infer`; `schema apply` | 0.6 s; 1.9 s | |
| `load` | 2,000 rows: 3.3 s | 6M rows of Parquet: 65 s, and **35 s more without any output** |
| `report run` to CSV, NDJSON, Parquet, XLSX | 31 rows as CSV: 1.6 s | 554,000 rows: 2.6, 2.0, 3.0 and 5.1 s |
| Raw events as Parquet | 3,000: 1.0 s | 600,000: 4.1 s |
| The same 600,000 through psql; `sql --format csv`; `raw events` as NDJSON | | 4.3 s; **9.4 s**; **18.7 s** |
| `topology grow-shards 2`, with nine central nodes on the three cores | | 175 s, with equal totals |

## The worst gap: ordinary SQL failed

The table hides it, because its statements were written to match the reports. Of about thirty that an analyst would write, these failed or read every group:

| Statement on the large advertiser | Before, ms | After, ms |
|---|---|---|
| Top 10 of over a million groups by `round(sum(cost_micros) / 1e6, 2)` | Error: too many rows | 47 |
| The same by `sum(cost_micros) / 1e6` and then by a key | Error | 59 |
| The same by `sum(revenue_micros - cost_micros)` | Error | 484 |
| Top 10 of publishers and campaigns by `sum(cost_micros) / 1e6` | 624 | 40 |
| `count(*), min(event_time), max(event_time)` of all events | Error after 4,300 | 258 |
| Two distinct counts of all events | 596 | 172 |
| Three distinct counts | Error | 102 |

These are medians of the last three or four runs in psql, on the same data before and after a restart with the new build.

**Ranking.** Only a plain sum reached the report as its order, and amounts are in micros, so nearly every chart divides them. `MetricCompiler` now finds the integer formula of which a sort key is a non-decreasing function.

| Option for a key that rounds | Outcome |
|---|---|
| Push the whole order down | Wrong. Groups that tie after rounding would follow their exact sums instead of the next key. Dividing by a million rounds too, from sums of 10^18. |
| Push it down only as the last key | Right, and used there. But a careful query has a tie-breaker. |
| Fetch 2N + 100 candidates by the leading keys, and sort those | Chosen. If the N-th row ties with the last candidate, the statement reads all groups from the same snapshot. It also covers a tie-breaker that no report has, such as `lower(publisher)`. |
| Rank by ratios too | Not done. A report's ratio is a double, which can tie where PostgreSQL's quotients differ, and the leading groups of a click rate usually tie. |

**Aggregates without keys** are split into parts, so that each distinct count has its own report, and the time's extremes read only the ends of the range. If one part needs every raw event, nothing is split.
`PostgresComparisonTest` compares 500 random statements of both kinds with PostgreSQL.

## The commands

They built a JSON tree for every row, and matched a regular expression twice for each cell of a table. They now copy tokens or bytes. CPU seconds of the command, as the median of three alternating runs with equal output:

| Command | Before | After |
|---|---|---|
| `query`, 554,000 rows as a table | 10.2 | 5.8 |
| `sql`, the same | 9.1 | 4.2 |
| `sql --format csv`, the same | 6.5 | 3.7 |
| `sql --format csv`, 600,000 raw events | 22.5 | 8.6 |
| `raw events`, the same as NDJSON | 21.1 | 14.0 |

The machine was busier than for the tables above, which doubled all of these.

`load` read its whole input again, because another advertiser had conflicts in the same range. It now says so, and builds an event only for a row whose millisecond has one. That gain was not timed.

## Open

- Pages of raw events cost the nodes 20 µs an event, spread over decoding, sorting and JSON. Parquet is the path for bulk.
- SQL computes the leading rows of each group and distinct counts by key from all groups, on one thread: 3.5 to 4 times the report's time, and only up to `max_result_rows`.
- On two shards, the top 100 of the dimension with 2.6 million values took 14.6 s and 39 CPU seconds, against 4 on one shard. With these small heaps the merge needed ten passes,
  and three quarters of the time went to decoding each value again in each of them.
