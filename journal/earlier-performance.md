# Performance of releases 0.1.0 to 0.3.0

These measurements were in the [manual](../docs/performance.md), which has their method. They are from 32-core AMD EPYC virtual machines, and of release 0.1.0 unless a section names another.
On 20M events release 0.2.0 was [slower than 0.1.0](small-installations.md#a-later-comparison): the median report took 19 ms against 14, and a backfill 28% more CPU time.

## Cost of the fixes in 0.3.0

Release 0.2.0 and commit 317d3807 ran alternately, three times each, with new seeds: `run --events 20000000 --event-rate 1000000 --seconds 20 --warmup-seconds 6
--query-rate 50 --checked-queries 30`, with `store_flush_interval=3s`. No answer was wrong or refused. The first pair ran on a busier host.

| Median and range | 0.2.0 | 317d3807 |
|---|---|---|
| Backfill: seconds until visible | 13.3 (12.2 to 15.2) | 20.3 (19.4 to 22.1) |
| Thousand events per CPU second: backfill | 55 (48 to 57) | 47 (46 to 49) |
| Live, with reports | 57 (50 to 66) | 53 (52 to 58) |
| Mix p50, ms | 17 (15 to 20) | 18 (18 to 19) |
| Mix p99, ms | 78 (52 to 121) | 73 (63 to 131) |
| Acknowledgement p99, ms | 56 (47 to 158) | 51 (47 to 73) |

## Ingest

These figures are of release 0.2.0. Ranges are of three runs, which alternated with the version that they are compared with.

One site group on 16 cores, over TLS (`bin/benchmark small-requests`; [details](small-requests.md)):

| Target | Result |
|---|---|
| 450,000 single-event requests/s over HTTP/2 | **Missed:** 425,000 in one run, on 12 cores. A request costs 24 to 28 µs. |
| 1.5M events/s at ten a request | **Met in one run of three:** 1.00M to 1.51M |
| 50 µs per single-event request over HTTP/1.1, on 3,000 connections | **Missed:** 59 to 61 µs, at about 200,000 requests/s |
| 5,000 such requests/s on two cores | 1.7 to 1.9 cores, with a p99 of 7 to 8 ms |
| 70 log bytes per event at those peaks | 55 to 65 |
| Acknowledgement p99 at most doubled by a paused or stopped peer | 1.0 to 1.97 times |
| Acknowledgement p99 half of [Kafka's](kafka-comparison.md) (`bin/compare-kafka`, without TLS) | **Missed:** 0.68 to 0.77 times at 30,000 events/s, and 1.4 to 1.7 at 450,000 |

Thousand events per CPU second over all 21 nodes, from a cold start until compaction is idle. The backfill has 20M events, and the live
phase 28M more (`run --event-rate 1500000 --seconds 12 --warmup-seconds 4 --query-rate 2 --checked-queries 0`, with `store_flush_interval=3s`).
JIT compilation is about a third of runs this short.

| | Backfill | Live |
|---|---|---|
| Release 0.1.0, NDJSON | 56 to 68 | 94 to 132 |
| NDJSON; the target is no less than 0.1.0 | **Missed:** 49 to 59 | **Missed:** 65 to 82 |
| Columnar (`--columnar`, one run); the target is twice ClickHouse | **Missed:** 59 | **Missed:** 77 |
| One unreplicated ClickHouse, NDJSON (`compare`, one run) | 95 | 129 |

Most of the difference from 0.1.0 is on the central nodes, which now [build cubes](ingest-cost.md). In these runs acknowledgement p99 was
47 to 82 ms (0.1.0: 40 to 76), and saved to visible p99 0.4 to 1.5 s (0.3 to 0.5).

## Targets on smaller data

Unless stated, these are of commit 699e6c6, with 128 GB of memory, default settings and new seeds.

| Target | 200M events, one run |
|---|---|
| Mix p99 at peak ingest at most 0.5 of ClickHouse's | 0.16, at both 10 and 100 queries/s |
| Dashboard p99 at peak ingest at most 0.2 of ClickHouse's | **Missed:** 0.36 at 10 queries/s, and 1.5 at 100 |
| Under 1% refused or over 3 s | 0% at 10 queries/s, and 0.7% at 100 |
| 5 times ClickHouse's queries/s | 6.7 times |
| Scans twice the faster peer's on every shape | 2.4 to 27 times |
| Scans 4 times in geometric mean | 7.0 times |
| Ingest per CPU second twice ClickHouse's | **Missed:** 0.98 times live, and 1.8 times in a backfill |
| Raw bytes at most 80% of the smaller peer's | 79.6% |

| Target | Result |
|---|---|
| 1.5M events/s through 21 nodes with reports | Held for 190 s (commit 0dc8fd4) |
| Saved to visible within 2 s at p99 | 309 to 336 ms |
| 3.2M events/s folded in a replay | [3.7M to 4.1M with compiled code](storage-layout.md#replay); **missed** from a cold start, at 3.1M |
| Flat heap as data grows tenfold | 5.4 GB in use at 50M events and 6.7 GB at 500M, garbage included (commit 0dc8fd4). The live heap was not measured here. |
| Deduplication of a production shard within 32 GB | 2.0 bytes per event, so 15 GB |

## Against ClickHouse and DuckDB

200M events over 35 days, seed 602994629. The live phases add 87M, after which adrollup's six copies nearly fill the 80 GB disk.
adrollup's answers equalled all 2,609 of ClickHouse's and all 2,306 of DuckDB's that were compared. The host stole under 0.1
cores on average from each system. Latencies are in milliseconds.

| | adrollup | ClickHouse 26.7 | DuckDB 2.0 |
|---|---|---|---|
| **1.5M events/s and 10 queries/s,** 30 s: events/s accepted | 1,500,000 | 1,500,000 | 1,500,000 |
| Mix p50 / p99 | 15 / 65 | 37 / 405 | 28 / 248 |
| p99 of dashboards / large advertiser / others | 54 / 65 / 72 | 152 / 957 / 245 | 208 / 505 / 153 |
| Refused or over 3 s | 0% | 0% | 0% |
| **1.5M events/s and 100 queries/s,** 10 s: events/s accepted | 1,552,000 | 750,000 | 25,000 |
| Mix p50 / p99 | 465 / 2,816 | 276 / 17,814 | refused |
| p99 of dashboards / large advertiser / others | 2,377 / 4,834 / 2,370 | 1,606 / refused / 2,578 | refused |
| Refused or over 3 s | 0.7% | 3.3% | 91% |
| **No ingest:** first-time p50 / p99 | 12 / 99 | 32 / 700 | 19 / 532 |
| Its p99 of the large advertiser / others | 216 / 85 | 1,263 / 174 | 631 / 268 |
| Repeated p50 / p99 | 10 / 87 | 29 / 681 | 19 / 528 |
| Its p99 of the large advertiser / others | 143 / 52 | 1,086 / 233 | 703 / 209 |
| Dashboard queries/s within a 300 ms p99 | 1,131 | 168 | 100 |
| **4 GiB page cache:** first-time p50 / p99 | 15 / 240 | 38 / 456 | 22 / 326 |
| Its p99 of the large advertiser / others | 304 / 173 | 1,265 / 258 | 787 / 220 |
| MB read per query | 10 | 11 | 0; it has its own cache |
| **Raw scans** of 60M rows, million rows per CPU second: by country and device | 133 | 23 | 51 |
| By publisher | 107 | 8.0 | 12 |
| Selective filter | 191 | 25 | 81 |
| Unselective filter | 125 | 17 | 38 |
| All eleven dimensions | 30 | 0.7 | 1.1 |
| By creative and placement | 66 | 2.0 | 3.0 |
| **Events per CPU second:** live / backfill | 141,000 / 141,000 | 144,000 / 77,000 | 213,000 / 128,000 |
| **Bytes per event:** raw with dictionaries | 27.4 | 34.4 | 39.0 |
| Rollups / deduplication filters | 4.4 / 2.0 | 15.4 / none | none |

- At 10 queries/s, which all three sustain, there are 300 queries, so a p99 is among the four slowest.
- In adrollup's phase at 100 queries/s, the load driver's own collector paused for 3.8 of 14 s, which the latencies include.
  In a second run of adrollup alone, with the same seed on another machine, it paused for 0.3 s. Mix p50 / p99 were then
  22 / 257 and dashboard p99 176, with none over 3 s. At 10 queries/s that run was slower: mix p99 93, dashboard p99 68.
- adrollup's ingest cost covers 21 nodes, six copies and deduplication, at 5,000 events a request. The peers' covers
  one copy at 250,000, and DuckDB has no rollups.
- Repeated queries use no result cache in any system.
- Commit 0dc8fd4 was measured [at 50M and 500M events](peer-comparison.md#commit-0dc8fd4-at-500m-and-50m-events).
  At 500M, it had no advantage at p99 with the small page cache.

The ingest ratio depends on the conditions, mostly through ClickHouse's cost. Each row is one run of phase `ingest`, in events
per CPU second. The 20M runs have seed 48811907, and compared no answers.

| History; duration | Events per request | adrollup | ClickHouse | Ratio |
|---|---|---|---|---|
| 200M; 10 s, as above | Default: 5,000 and 250,000 | 141,000 | 144,000 | 0.98 |
| 20M; 30 s | Default | 147,000 | 87,000 | 1.7 |
| 20M; 30 s | `--batch-size 50000` for both, which is worse for ClickHouse | 177,000 | 63,000 | 2.8 |

## Sustained peak

21 nodes at 1.5M events/s and 100 queries/s, timed for 180 s while the data grows from 5M to about 300M events
(`run` at commit 0dc8fd4, seed 816413165, with `log_retention=10s` so that the disk holds it).

| | |
|---|---|
| Events/s accepted; batches refused | 1,500,000; none |
| Mix p50 / p99, of 18,000 queries | 12 / 56 ms |
| p99 of dashboards; of the large advertiser's dashboards / ad hoc queries | 48; 58 / 82 ms |
| Refused, over 3 s or partial | 0 |
| Wrong answers, of 61 checked | 0 |
| Acknowledgement p50 / p99 | 20 / 40 ms |
| Saved to visible p50 / p99 | 182 / 324 ms |
| Events per CPU second, all nodes, with the reports | 114,000 |
| Highest replica lag, sampled every 5 s | 0.6 s |
| Segments after 0, 60, 120 and 180 s | 62, 122, 173, 225 |

Folding kept up. Segments grew by one for every 1.7M events, which is expected, since a full memtable's segment
[is not rewritten](../docs/storage.md#write-path). The backlog of rollup merges was not recorded.

## Against the tag `baseline`

Three alternating runs of each, with the current load driver and seeds 93044171 to 93044173: `run --events 20000000
--event-rate 1500000 --seconds 20 --warmup-seconds 6 --checked-queries 30`. The host stole at most 0.15 cores. Cells give the
median and the range, with latencies in milliseconds.

| | `baseline` | 699e6c6 |
|---|---|---|
| Mix p50 | 28 (20 to 32) | 14 (14 to 15) |
| Mix p99 | 235 (235 to 251) | 66 (52 to 95) |
| Dashboard p99 | 218 (198 to 243) | 56 (47 to 58) |
| p99 of the large advertiser's ad hoc queries | 431 (320 to 446) | 144 (109 to 150) |
| Acknowledgement p50 | 36 (35 to 39) | 23 (22 to 27) |
| Acknowledgement p99 | 86 (77 to 88) | 43 (40 to **421**) |
| Saved to visible p99 | 1,307 (697 to 2,154) | 320 (309 to 336) |
| Thousand events per CPU second: live with reports | 59 (58 to 60) | 92 (91 to 97) |
| Backfill from a cold start, JIT compilation included | 43 (42 to 46) | 68 (68 to 70) |

Every run accepted 1.5M events/s. No report was refused, partial or over 3 s, and none of a run's 61 checked answers was wrong.
The figure in bold is worse than the baseline's. [An earlier run](baseline.md#the-tag-against-bae0d10) had one like it, probably from [pauses of the load driver](small-requests.md#the-acknowledgement-p99-of-421-ms).

## The query engine

Scanning 23 million raw rows of one advertiser for five metrics, on one thread of a busy 2-core AMD EPYC machine:

| Query | CPU per row: median of seven | Best |
|---|---|---|
| By country and device | 6.0 ns | 4.1 ns |
| One region, by campaign | 4.6 ns | 4.4 ns |
| All devices but one, top 100 creatives | 6.4 ns | 5.1 ns |
| Top 100 publishers | 9.5 ns | 6.1 ns |
| By day and publisher, top 1,000 | 13.7 ns | 11.1 ns |
| By creative and placement, top 100 | 13.7 ns | 9.9 ns |

On 16 cores, one shard of 60 million events without ingest answers 2,000 dashboard queries/s over HTTP
with a p99 of 42 ms, at about 5 ms of CPU each. The large advertiser's month in `Asia/Kolkata` is 15
million raw rows there; its top 1,000 by cost take:

| Median (maximum) of 15 requests | All nodes up | Just after one is killed |
|---|---|---|
| By day and publisher | 18 (21) ms | 20 (118) ms |
| By creative, publisher, country and device | 48 (55) ms | 48 (55) ms |

Merging all groups is the slow case: on several shards, a top-N by descending `cpm_micros` costs about
0.26 µs of CPU per group and shard, besides the scan.

Striping: On cached data and one shard, five reports of over 2 CPU seconds were
1.5 times faster striped, for 36% more CPU, and 1.25 times faster with one replica down. On two shards, the mean ad hoc query was 7% faster, for 14% more CPU.
A top-N of many similar groups can be slower on a
single shard, which otherwise needs no merge ([measurements](striped-reports.md)).

## Sealing

Single runs on a shared 32-core machine, with the data in memory.

`bin/benchmark shard-day --seal` sealed the largest advertiser's 750M events of a production shard-day in 271 s, on the 4 background threads of 16 cores. That is 1.3 µs of CPU time per
event, with the cube but with the verification switched off in the code. On 120M events, the verification was a quarter of 1.9 µs. Multiplied out, a whole shard-day
takes about 10 minutes on 32 cores. Adoption has not been timed at that size.

`bin/benchmark history` stores small days that have as many files as production's:

| Sealed days | Segments | Opening the store | A commit | Mappings | Heap |
|---|---|---|---|---|---|
| 112 | 2,240 | 0.24 s | 0.4 ms, 268 bytes | 2,816 | 32 MiB |
| 1,126 (37 months) | 22,520 | 1.2 s | 3.1 ms, 269 bytes | 4,437 | 94 MiB |

## Raw exports

An event takes about 64 bytes of the file, 1 to 2 µs of one thread on its shard, and 2 to 4 µs
on the node that answers, which uses a quarter of its cores.

## Topology changes

One run each on a 32-core machine, with two sites, one shard, 10 million stored events, 100,000
events/s and 50 queries/s:

```sh
tools/benchmarks/topology-changes.sh split --events 10000000 --event-rate 100000 --query-rate 50
```

| Change | Whole command | Copy |
|---|---|---|
| `replace` a central node | 7 s | 383 MB in 2.2 s |
| `split-shard` | 26 s | 5.8 million rows per replica in 15 to 17 s |

Reports are slower during a rebuild; the [`rebuild` scenario](../docs/scenarios.md) measures that.

At the measured rate, a shard of 10 billion events takes about 4 hours to split.

## Mirrors in simulation

The longest time from acknowledgement until a batch is on every live replica, in simulated time with
a 250 ms round trip (`MirroringTest`). That test has no CPU costs, and the simulation has no TCP.

| Situation | Longest delay |
|---|---|
| Healthy, 1 or 4 shards | 0.7 s |
| First write after an idle period | 1.5 s |
| A site node paused or killed | 0.7 s |
| The mirror paused or killed | 2.2 s |
| Only the mirror cut off from the site | 5.3 s |
| Replay on a link of 2 and 4 times the write rate | 2.0 s and 1.7 s |

## The site log

`SiteLogBenchmark DIRECTORY`, in the `benchmarks` module, runs three nodes in one process on one disk, without
sockets, and appends 1,600 batches of 50 KB for each row. One run on a 32-core machine:

| Case | Clients | MB/s | p50 ms | p99 ms | Maximum ms |
|---|---|---|---|---|---|
| One file, write and fsync, no log | 1 | 122 | 0.36 | 0.96 | 3.4 |
| Log | 1 | 35 | 1.26 | 3.15 | 6.0 |
| Log | 64 | 224 | 11.3 | 29.8 | 30.1 |
| Log, one peer silent | 1 | 45 | 1.03 | 2.10 | 12.8 |
| Log, one peer silent | 64 | 289 | 9.4 | 20.1 | 20.7 |

## Reconciliation, statements and raw events

These are single runs on 16 cores of a 32-core AMD EPYC machine whose other cores were also in use.

```sh
ADROLLUP_CENTRAL_JAVA_OPTS="-Xms3g -Xmx3g" bin/benchmark scenario reconcile --data-dir D \
  --sites 2 --shards 1 --events 5000000 --event-rate 100000 --query-rate 200 --seconds 12
```

| Target | Result | |
|---|---|---|
| Reconciliation handles 5 times as many events per CPU second as ingest | 1.61 and 1.22 µs an event in two runs over 16M events: 4.3 and 5.7 times | **Borderline** |
| It raises report p99 by at most 10% | 22.6 ms without a run and 27.1 ms during one, 20% more; p50 unchanged | **Missed** |
| A month's statement for 3,000 advertisers takes under 3 s | 0.34 to 0.50 s for 6,798 rows, under load; 16 s if it must first reconcile everything | Met once reconciled |
| A 20-million-row export runs in a 1 GB heap | Computed in 26 s; CSV 11 s, NDJSON 10 s, Parquet 26 s | Met |

The CPU figure is that of all nodes during a `--full` run at rest, less their idle use over the same time. With
the idle use it is 2.0 to 2.3 µs. The ratios take 6.9 µs for ingest, from a separate run at 1.5M events/s.
The latencies were measured when reconciliation had a low priority. They are from two phases with a `--full` run (9,326 reports) between two without (4,800).

The export is `benchmarks.export.ExportBenchmark --data-dir D`, on 8 cores and one shard started with
`ADROLLUP_CENTRAL_JAVA_OPTS="-Xms512m -Xmx1g"`. It checks every CSV row and their order.

On the scenario's 16M events, after a restart and without load:

| Operation | Small input | Large input |
|---|---|---|
| A page of raw events | 100: 0.1 to 0.5 s | 10,000: 0.5 to 0.6 s |
| One creative's 548 events, among an advertiser's 4.8M | | 0.4 to 0.7 s |
| An `event_id` in a month | Among 2,600: 18 to 36 ms | Among 4.8M: 0.8 to 1.4 s; among all: 3.2 to 3.7 s |
| A page of repeated ids | Among 2,600: 0.08 s | Among 4.8M: 6.5 s |
| `adrollup correct void`, in a day of 11M | 744 events: 3.2 s | 254,791: 12.6 s |
| `adrollup correct reprice`, across a month | 100 events: 1.4 s | 193,710: 13.5 s |

A raw scan uses one thread per shard, so `query_timeout` limits a lookup to about 300M rows per shard. One node
audited the logs at about 570,000 events/s; the rate of several is not measured.

## Parsing

Thread CPU time to parse, validate and encode one event, on a shared 2-core EPYC machine, from
`com.caravel.adrollup.benchmarks.ingest.IngestPathBenchmark FILE EVENTS_PER_REQUEST`:

| Format | 2,000 events a request | 1 event a request |
|---|---|---|
| NDJSON, 429 bytes | 1.1 µs | 3.6 µs |
| JSON array | 0.9 µs | 3.2 µs |
| CSV, 231 bytes | 2.4 µs | 25 µs |
| Columnar batch, 90 bytes | 0.5 µs | Not measured |

## The Java client

From `com.caravel.adrollup.benchmarks.ingest.ProducerBenchmark` on shared EPYC machines. CPU times are for compiled code
that sends to a local site without TLS ([conditions](columnar-ingest.md#larger-batches)):

| Measure | Result |
|---|---|
| CPU per event in the calling thread | 1.0 to 1.1 µs |
| CPU per event in all client threads | 1.3 to 1.5 µs |
| Longest time to a result with one site node paused, at 2,000 events/s | 338 ms |

On three busy cores, the client of 0.4.0 took over twice that, and so did that of 0.3.0. In two alternating runs each, the medians of the last five passes were 3.4 and 4.3 µs for 0.3.0, and 4.2 and 4.4 µs for 0.4.0.

## The shard-day

These figures are of release 0.2.0, without serving tables, and from one run on 16 cores of a shared 32-core machine, with a 14 GB heap and the parallel collector. No query of it was used for tuning, but the events (seed 1) were.
All 24 checked answers equalled their raw recounts.

| Per query and shard | Queries | CPU s: mean | p50 | p99 | Elapsed s: p50 | p99 | MB read: mean |
|---|---|---|---|---|---|---|---|
| Dashboard | 2,000 | 0.031 | 0.002 | 0.74 | 0.002 | 0.071 | 15 |
| Of the large advertiser | 511 | 0.076 | 0.003 | 1.5 | 0.003 | 0.119 | 37 |
| Ad hoc | 2,000 | Over 2.9 | 0.06 | 67 | 0.022 | 5.3 | Over 990 |
| Of the large advertiser | 511 | Over 7.4 | 0.29 | Over 250 | 0.065 | Over 20 | Over 2,800 |
| Ad hoc without the most expensive 1% | 1,980 | 0.80 | 0.06 | 16 | 0.022 | 1.4 | 667 |

Nine ad hoc queries were cancelled after 20 s. The mean depends on the sample: the queries that [guided the tuning](ad-hoc-tail.md) need 57 cores in all.

| Target | Result |
|---|---|
| 500 queries/s on 64 of a shard's 96 cores, without the most expensive 1% of ad hoc queries | **Missed:** 74 cores, of which dashboards take 13. Release 0.1.0 needed [at least 1,163](cubes.md). |
| Ad hoc p99 under 3 s | **Missed** on 16 cores, where 1.2% took longer. A [striped](../docs/query-engine.md#large-reports-on-all-replicas) report has up to 96, which was not measured at this density. |
| Under that load, dashboard p99 under 100 ms and mix p99 under 1 s | 98 ms and 0.5 s, with a sixth of the load on a sixth of the cores (`--rate 83 --seconds 120 --timeout-ms 3000`). 1.8% of the ad hoc queries timed out. |
| A merge of all groups at 0.1 µs per group and shard | **Missed:** 0.26 µs |
| Cubes at most 12 bytes per event | 11.8 for the large advertiser, and 11.6 for the others |
| A day's cubes built within 10 minutes | Sealing a day, without its verification, took 271 s for the large advertiser and 133 s for 408M other events. Multiplied to 2.5 billion events on 32 cores, that is 7 minutes. |
| Voiding 2% of the large advertiser's events at most doubles its dashboards' cost | 1.6 times (`--void-percent 2`) |
| So does a backfill | **Missed:** 2.1 times with 10% more events on every day, before the days are rebuilt (`--backfill-percent 10`). 13 months were not loaded. |
| The last 48 hours cost at most three times as much as closed days | For a whole day that is still open (`--open-day --days 2`), the large advertiser's dashboards cost 1.4 times as much and read twice the rows. Other times of day were not measured, and [a model](cube-compaction.md#model) gives 4 times. |

With distinct days and shards: at 12.5M events a day
(seed 71830, 1,000 dashboard and 600 ad hoc queries, one run each), the repetition changes the total little:

| Stored | Cores for dashboards | For ad hoc queries | Answers equal to raw recounts |
|---|---|---|---|
| One day of one shard | 4.0 | 7.0 | 40 of 40 |
| 35 days | 3.9 | 7.5 | 40 of 40 |
| 16 shards | 5.8 | 6.2 | 60 of 60 |

## Page URLs

`bin/benchmark dictionaries --data-dir /tmp/urls --page-urls --seal` loads one store with placements that are 90-byte URLs, drawn evenly from 20M. It prints the
store's size and the latency of placement queries, and a second run the time to open it. `shard-day` takes `--page-urls` too. With 10.8M events in one day and a 5 GB heap
(single runs on 16 shared cores and a memory file system):

| | Ordinary placements | Page URLs | Page URLs, sealed |
|---|---|---|---|
| Bytes per event | 36 | 129 | 103 |
| Large advertiser, filter on one placement | 4.1 ms | 5.9 ms | 2.8 ms |
| Large advertiser, top 100 placements | 4.4 ms | 32 ms | 19 ms |

With 2M such events, ClickHouse takes 123 bytes per event with its rollups, and 70 for its smallest raw table alone.

## Ingest before release 0.4.0

### An event's cost in the steady state

`bin/benchmark steady` sends 100,000 events a second to one site and one shard, and reconciles once a minute, so the log audit and the recount are included. After a warm-up, it reports CPU µs per event by thread group, without the JIT compiler.
These are single runs with heaps of 1.5 and 2 GB on a very busy machine, whose load moves them by up to 30%.

```sh
bin/benchmark steady --data-dir /tmp/steady --seed 1
```

| | Three site nodes | Three replicas: folds | Merges and cubes | Reconciliation | Other | Serving tables | Total; the target is 4 |
|---|---|---|---|---|---|---|---|
| Without serving tables | 3.2 | 1.9 | 1.9 | 1.0 | 1.7 | None | **Missed:** 9.6 |
| With tables of open days: `--set serving_min_day_rows=1000000` | 3.3 | 2.0 | 1.6 | 0.9 | 2.5 | 3.3 | **Missed:** 13.6 |

One shard has tables only from 100 million events a day, so the first row is the default. The second includes their first builds, with code that was not yet compiled.
In requests of 300 events at 29,000 events/s (`--batch-size 300 --event-rate 29000`), the site takes 12 µs an event, against a target of 7: **missed**.
The journal compares [each stage with its roofline](fold-cost.md#a-profile-with-the-kernel).

### An event's whole life

`bin/benchmark lifetime` runs one store through days of simulated time on one thread, with hourly recounts and sealing. It leaves out the sites, the mirror, the log audit and the collector.
These are CPU µs per event and replica, of single runs on a busy machine, without the builds of serving tables. The target of 12 µs for all six copies is **missed**.

```sh
bin/benchmark lifetime --data-dir /tmp/lifetime --seed 1
```

| | Folds and flushes | Merges and cubes | Sealing | Recount of raw rows | Recount of cubes | Other | Total |
|---|---|---|---|---|---|---|---|
| 26M events, at 100 a second for three days | 1.5 | 1.7 | 1.2 | 0.9 | 0.5 | 0.4 | 6.2 |
| 17M at a production shard's density: `--event-rate 29000 --duration 10m --idle 4d` | 0.7 | 1.1 | 0.9 | 0.1 | 0.1 | 0.2 | 3.2 |
