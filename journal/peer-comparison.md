# Comparing with ClickHouse and DuckDB

The targets are ratios to tuned peers, so a badly tuned peer would make them meaningless. Current figures and the method
are in docs/performance.md.

## Decisions

| Question | Choice | Why |
|---|---|---|
| ClickHouse server or library | chdb 3.4.0 (ClickHouse 26.7), through its C API | No server package was available. The library saves the peer its HTTP cost, but may not schedule merges as a server does. |
| Time zones in SQL | Integer arithmetic on constant offsets | One translation serves both peers, and matches the reference across DST (`PeerAnswersTest`). |
| Deduplication in the peers | None, and their history has no retries | `FINAL` made scans up to 4 times slower in the first trial, and views would still count retries twice. |
| Grain of the views | 15 minutes | Coarser UTC buckets cannot serve every zone. At these volumes the views are large: 26 to 30 bytes per event. Hourly views were not tried. |
| Size | 100M events | 500M did not fit the time available. |

## Tuning ClickHouse's inserts

One insert of 250,000 events on a busy 2-core machine, without merges, one run each:

| | CPU µs per event |
|---|---|
| No views | 6.1 |
| Six views | 22.3 |
| and `input_format_parallel_parsing=0`, one thread | 18.1 |
| and `optimize_on_insert=0` | 12.9 |

The first comparison lacked both settings, and seemed to meet the ingest target at 2.0 times. With them the ratio is 1.3.
The views are more than half of ClickHouse's cost, so the ratio also depends on their number.

## The first run: 50M events

Commit 0ab215b on a 32-core virtual machine, 12 s per ingest phase, `log_retention=10s`, without those two settings.
All 489 answers were equal. DuckDB was not measured.

| | adrollup | ClickHouse |
|---|---|---|
| Offered 1.5M events/s: accepted | 1,500,000 | 500,000 |
| Mix / dashboard p99 | 231 / 215 ms | 9,476 / 9,476 ms |
| Offered 455,000 events/s: accepted | 455,000 | 392,000 |
| Mix / dashboard p99 | 155 / 167 ms | 558 / 380 ms |
| Dashboard queries/s | 2,691 | 336 |
| Scans, geometric mean, million rows per CPU second | 61 | 4.6 |
| Events per CPU second | 80,300 | 39,700 |

## What is not known

- Both systems' latencies were far worse at 100M events: adrollup's at the peak rate, and ClickHouse's at the mean rate.
  The host delayed the virtual CPUs in that run, as it did in the first minutes of the other fresh machine of that kind.
  Touching most of the memory beforehand did not prevent it. The effects of the host and of the size were not separated.
- ClickHouse used only 12 cores on average, and its merges went idle at 427 active parts in seven tables. What limits
  its live ingest to about 500,000 events/s was not found. A server might do better.
- "Compacted" means that no job has run for 2 s. After a 20M backfill adrollup had reached that state with no rollups
  built, so its ingest cost at small sizes leaves out deferred work. At 100M it had 3.9 bytes per event of rollups.
