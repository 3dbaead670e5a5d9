# Comparing with ClickHouse and DuckDB

The targets are ratios to tuned peers, so a badly tuned peer would make them meaningless. Current figures and the method
are in docs/performance.md.

## Decisions

| Question | Choice | Why |
|---|---|---|
| ClickHouse server or library | chdb 3.4.0 (ClickHouse 26.7), through its C API | Debian's server is version 18.16. The library saves the peer its HTTP cost, but needs a server's thread pools configured. |
| Time zones in SQL | Integer arithmetic on constant offsets | One translation serves both peers, and matches the reference across DST (`PeerAnswersTest`). |
| Deduplication in the peers | None, and their history has no retries | `FINAL` made scans up to 4 times slower in the first trial, and views would still count retries twice. |
| Grain of the views | 15 minutes by campaign, else hours | With all six at 15 minutes they took 26 bytes per event at 100M events; now 19, fully merged. Time keys in half-hour zones read raw rows, but the six largest advertisers' dashboards are in whole-hour zones. |
| Small page cache | A process that occupies memory, and shrinks when others grow | Evicting files does not affect mapped pages, which would favor adrollup. A cgroup needs privileges. |
| Size | 200M events | With default settings, six copies of them and of the live events leave 8 GB of the disk free. 500M events need `log_retention=10s`. |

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

## What the first two runs left open

- Both systems' latencies were far worse at 100M events: adrollup's at the peak rate, and ClickHouse's at the mean rate.
  The host delayed the virtual CPUs in that run, as it did in the first minutes of the other fresh machine of that kind.
  Touching most of the memory beforehand did not prevent it. The effects of the host and of the size were not separated.
- ClickHouse used only 12 cores on average, and its merges went idle at 427 active parts in seven tables. What limits
  its live ingest to about 500,000 events/s was not found. A server might do better.
- "Compacted" means that no job has run for 2 s. After a 20M backfill adrollup had reached that state with no rollups
  built, so its ingest cost at small sizes leaves out deferred work. At 100M it had 3.9 bytes per event of rollups.

## Why ClickHouse stalled at 500,000 events/s

The guesses were a lock in the binding, a missing jemalloc and too few connections. All were wrong: the library has one
mutex per connection and its own jemalloc. Two causes were found, and were fixed together, so their shares are unknown.

1. The embedded build defaults to `background_pool_size=2`. Two threads merged seven tables. With 16, 100M events left
   87 parts instead of 427.
2. The machine was overloaded. At 100 queries/s, the large advertiser's ad hoc queries alone scan about 55M rows a second
   at 100M events, and ClickHouse scanned 0.4 to 16M per CPU second. So `compare` now also has a lower query rate.

Million rows per CPU second, on one thread of a busy 2-core machine, 3M rows, best of two:

| | Country, device | Publisher | Selective | Unselective | Creative, placement |
|---|---|---|---|---|---|
| ClickHouse with `LowCardinality`, and Delta and ZSTD on time | 8.6 | 6.0 | 30 | 19 | 3.0 |
| `Enum8`, `FixedString(2)`, plain strings, T64 and LZ4 (chosen) | 30 | 11.8 | 45 | 27 | 4.4 |
| The same with the day as a filter, not an `indexHint` | 27 | | | | |
| Enums, but `LowCardinality` publisher and placement, 32-bit amounts | 36 | 6.7 | 33 | 27 | 2.6 |
| DuckDB with `VARCHAR` | 45 | 24 | 132 | 34 | |
| With `ENUM` (chosen) | 110 | 32 | 183 | 78 | |

Deriving impressions from `count(*)`, instead of three filtered counts, gained 25% in both with enums. The publisher
column is the same in both DuckDB rows, which shows the noise.

At 100M events on 32 cores (commit fe0133b, 0.05 cores stolen at most), against the untuned and disturbed run:

| | ClickHouse before | After | DuckDB before | After |
|---|---|---|---|---|
| Events/s accepted of 1.5M, at 100 queries/s | 455,000 | 771,000 | 495,000 | |
| At 10 queries/s; mix p99 | | 1,493,000; 411 ms | | |
| Backfill, events per CPU second | 53,500 | 80,200 | 87,800 | 147,900 |
| Dashboard queries/s | 141 | 336 | 141 | |
| Scan by country and device | 7.3 | 23 | 16 | 52 |
| Raw bytes per event | 38.1 | 34.9 | 39.7 | 39.4 |

Tuning turned two met targets into misses at that commit: two scan shapes, and the raw size. The small page cache showed
that adrollup read 186 MB a query against ClickHouse's 2.7, because each fault on a mapped file read 8 MB ahead.

## The first run at 500M events

Commit b34304c, with 0.3 cores stolen at most. All answers were equal.

| | adrollup | ClickHouse | DuckDB |
|---|---|---|---|
| First-time p50 / p99, ms | 13 / 149 | 34 / 1,148 | 40 / 1,362 |
| With a 4 GiB page cache | 282 / 7,319 | 39 / 1,619 | |
| 10 queries/s: events/s accepted; mix and dashboard p99 | 1,500,000; 234; 87 | 1,163,000; 5,397; 1,536 | |
| 100 queries/s | 1,501,000; 266; 181 | 438,000; refused; 7,976 | |
| Dashboard queries/s | 951 | 141 | |
| Live events per CPU second | 113,000 | 105,000 | |
| Scans, geometric mean | 74 | 6.9 | 13.4 |

ClickHouse was overloaded even at 10 queries/s. Three faults of the harness were then removed, without a measurement of
each: the parallel collector copied 100 MB batches in its pauses, each batch was copied whole into new native memory, and
a pool thread started by a large scan kept its low priority.

Running large scans at nice 10 or 19, six or three at a time, was tried at 200M events. Dashboard p99 stayed between
1.5 and 2.1 s and ingest between 1.19M and 1.32M/s, but the host stole 4 to 6 cores, so that trial decided nothing.
Four scans at nice 7 is a guess near the setting that had worked at 100M events. A server's workload scheduler, and
views in each advertiser's own days, were not tried.

A first machine for the next run was given up before any measurement, because its
host stole 2.9 cores from busy loops.

## Commit 0dc8fd4 at 500M and 50M events

One run each. The 500M run had `log_retention=10s`, and the host stole 0.5 cores while adrollup loaded it. The current figures
use 200M events instead, about the most that the disk holds with default settings.

| Target | 500M events | 50M events |
|---|---|---|
| Mix p99 at peak ingest at most 0.5 of ClickHouse's | 0.07 | 0.24 |
| Dashboard p99 at peak ingest at most 0.2 of ClickHouse's | 0.12 | **Missed:** 0.35 |
| Under 1% refused or over 3 s | 0% | 0% |
| 5 times ClickHouse's queries/s | 9.5 times | 5.7 times |
| Scans twice the faster peer's on every shape | 2.3 to 34 times | 2.7 to 16 times |
| Scans 4 times in geometric mean | 7.0 times | 5.4 times |
| Ingest per CPU second twice ClickHouse's | **Missed:** 1.25 times | **Missed:** 1.19 times |
| Raw bytes at most 80% of the smaller peer's | 79% | 80%, within rounding of the limit |

500M events over 35 days, seed 1739156410. adrollup's answers equalled all 3,034 of ClickHouse's and all 1,306 of
DuckDB's that were compared. Latencies are in milliseconds. The live phases add 165M events.

| | adrollup | ClickHouse 26.7 | DuckDB 2.0 |
|---|---|---|---|
| **1.5M events/s and 5 queries/s,** 60 s: events/s accepted | 1,500,000 | 1,529,000 | |
| Mix p50 / p99 | 17 / 210 | 53 / 2,969 | |
| p99 of dashboards / large advertiser / others | 82 / 492 / 82 | 704 / 9,171 / 858 | |
| Refused or over 3 s | 0% | 1.0% | |
| **1.5M events/s and 100 queries/s,** 20 s: events/s accepted | 1,501,000 | 750,000 | |
| Mix p50 / p99 | 28 / 536 | 694 / refused | |
| p99 of dashboards / large advertiser / others | 449 / 947 / 429 | 3,693 / refused / refused | |
| Refused or over 3 s | 0% | 6.9% | |
| **No ingest:** first-time p50 / p99 | 14 / 165 | 29 / 1,498 | 30 / 615 |
| Its p99 of the large advertiser / others | 387 / 102 | 2,461 / 621 | 1,343 / 481 |
| Repeated p50 / p99 | 11 / 180 | 28 / 1,630 | 29 / 675 |
| Its p99 of the large advertiser / others | 445 / 74 | 2,405 / 645 | 1,370 / 431 |
| Dashboard queries/s within a 300 ms p99 | 1,131 | 119 | |
| **4 GiB page cache:** first-time p50 / p99 | 33 / 1,451 | 40 / 1,349 | |
| Its p99 of the large advertiser / others | 2,240 / 653 | 5,012 / 437 | |
| MB read per query | 14 | 39 | |
| **Raw scans** of 150M rows, million rows per CPU second: by country and device | 134 | 25 | 57 |
| By publisher | 121 | 9.4 | 13 |
| Selective filter | 203 | 28 | 88 |
| Unselective filter | 132 | 20 | 44 |
| All eleven dimensions | 34 | 0.6 | 1.0 |
| By creative and placement | 74 | 1.8 | 3.4 |
| **Events per CPU second:** live / backfill | 151,000 / 132,000 | 121,000 / 91,000 | not run / 137,000 |
| **Bytes per event:** raw with dictionaries | 27.0 | 34.0 | 38.7 |
| Rollups / deduplication filters | 4.7 / 2.0 | 11.2 / none | none |

- The latency ratios use 5 queries/s, since 100 overload ClickHouse. That is 300 queries, so a p99 is among the four slowest.
- With a small page cache, adrollup has no advantage at p99, and is slower for small advertisers.
- adrollup's ingest cost covers 21 nodes, six copies and deduplication, at 5,000 events a request. ClickHouse's covers
  one copy at 250,000. Equal sizes (`--batch-size`) were not measured.
- Repeated queries use no result cache in any system.

A tenth of the data, seed 1654032481, with 1,772 and 1,306 equal answers:

| | adrollup | ClickHouse 26.7 | DuckDB 2.0 |
|---|---|---|---|
| **1.5M events/s and 30 queries/s,** 30 s: events/s accepted | 1,493,000 | 1,508,000 | |
| Mix p50 / p99 | 14 / 96 | 42 / 397 | |
| p99 of dashboards / large advertiser / others | 80 / 158 / 54 | 225 / 1,009 / 182 | |
| **No ingest:** first-time p50 / p99 | 12 / 126 | 22 / 174 | 11 / 93 |
| Repeated p50 / p99 | 9 / 50 | 20 / 192 | 11 / 120 |
| Dashboard queries/s within a 300 ms p99 | 2,691 | 476 | |
| **Raw scans** of 15M rows, in the order above | 131, 80, 173, 99, 12, 44 | 21, 7.1, 24, 16, 0.8, 2.1 | 46, 11, 65, 31, 1.2, 2.8 |
| **Events per CPU second:** live / backfill | 124,000 / 104,000 | 104,000 / 84,000 | not run / 136,000 |
| **Bytes per event:** raw / rollups | 28.2 / 3.8 | 35.3 / 23.1 | 40.0 / none |

## Open questions at commit 699e6c6

- adrollup's p99 at 100 queries/s was 2,816 ms in one run and 257 ms in a repetition, while the load driver's collector paused
  for 3.8 and 0.3 s. In the repetition, free memory fell to 1 GB just as that phase began, and the kernel's counters of direct
  reclaim and compaction stalls rose. Memory pressure may thus have stalled both the driver and the nodes; this was not tested.
- ClickHouse's live ingest has given 87,000 to 144,000 events per CPU second at one request size. The size of the history and
  the length of the phase changed together, so their effects on its merges are not separated.
