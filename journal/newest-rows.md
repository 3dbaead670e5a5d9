# The cost of the rows after the last cutoff

[docs/open-days.md](../docs/open-days.md) describes the result. This continues [the cost of a report's calls](report-round-trips.md) and [the tables of open days](open-day-tables.md).

## Problem

In a [full-size run](full-size-runs.md) with seed 291310953, a dashboard took 106 CPU ms of query threads and 16 of event loops and network threads. An answer read 3.5 million raw rows on average, although 97% read tables and
no events arrived. The shares below come from that run's profiles of four nodes, and from its slowest reports.

| Cause | Evidence | Share of query threads |
|---|---|---|
| About half of the largest advertiser's reports had no tables for the present day | Its slowest reports read 410M raw rows, which is its whole day, and others of the same shape 37M. By calculation that is 3.2M of the mean. | About 45%, estimated |
| Segments that span a cutoff, which are mostly late events | `SelectedScan`, with one generic array copy for every one or two rows | 15 to 25% |
| Every coordinator negotiated every report | `DigestOperation` and `findDigest`, a minute after the last restart | Up to 10%, and two round trips |
| Scans of tables | | 16 to 20% |
| At peak ingest: a memtable's runs, followed once for each open day | `MemtableView.planScans`, with the rollups that it builds | 10 to 17% |
| At peak ingest: the plans of billing | `Segment.findSection` for each advertiser and segment | 15 to 20% |

The first and third have one cause, which was inferred and then reproduced up to the refusal itself. A replica refuses a cutoff if a report would read over 250,000 rows raw that have a cube, which for the largest advertiser was 833,000 divided rows of all advertisers.
Two flushes near a cutoff can each have a few rows on the other side. Both then span it, so compaction merged them, and the result had half of its rows on each side. An ordinary run of one store reached 776,000 divided rows.
One replica's refusal sends the day to all shards, and makes its coordinator negotiate for a minute, again and again.

Wrong guesses were the tail after ingest stops, and parts of quarter hours. The tail is as long as during ingest, and dashboards have whole quarter hours.

## Method

**One shard.** A store in the simulator folded 94,000 generated events a second, a sixteenth of the peak, for nine to ten minutes. It ran a shard's first call of 100 dashboards a second on one thread. The present day's cutoff was at least 50 s old, and that
of the earlier days up to seven minutes. It leaves out messages and later rounds. **A cluster.** One JVM ran 24 nodes in 8 shards, with sockets and few rows, for the fixed cost of small advertisers' dashboards that include an open day.

The machine's speed varied twofold between runs. So two builds ran at the same time, or one process switched between them every two seconds or for every report.

## Changes

| Change | Its own gain |
|---|---|
| A partition that spans a kept cutoff is merged with no other | Most divided rows: 776,000 before, 79,000 after |
| A replica may read four times as many divided rows, and a quarter of the advertiser's day for a report by publisher or placement, whose fallback is the whole day raw | Not measured; it is the margin for the first. |
| A selection of rows is a bit set with ranks, and is compressed in place | Its share of the profile fell from 27% to 13% with the decoding, and from 19% to under 4% without. |
| One request for all open days follows a memtable once | Within the noise at 1,200 rows per batch. The full-size batches are a quarter of that. |
| Large memtable sections keep their references and times in arrays | 3% of the mean call, 5% of the largest advertiser's |
| Reports share rollups of a divided segment's later rows | 16% of the largest advertiser's call during ingest, and 23% without; 6 to 11% for the next four |
| Compact codes come from the advertiser's own tuples | 2 to 7% of the largest advertiser's call, and none of the others' |
| A composed task's next stage stays on its thread | In the cluster, 6% of the query threads' time, or 2% of all |
| A task's progress and a filter's time keys take no lock | Not measured. With 32 query threads, a profile showed waits of over 2 s on each. |

These are the ranges of three pairs of runs, in CPU ms of one shard's first call. Both builds started from files that the new compaction had written, so the first change is not included.

| Advertiser | Reads publisher or placement | During ingest, before | After | Without ingest, before | After |
|---|---|---|---|---|---|
| Largest | No | 7.0 to 7.1 | 3.7 to 3.8 | 4.3 to 5.3 | 2.3 to 2.8 |
| | Yes | 30 to 34 | 22 to 25 | 16 to 19 | 14 to 16 |
| Second to fifth | No | 2.8 to 2.9 | 2.0 to 2.1 | 1.4 to 1.8 | 1.0 to 1.2 |
| | Yes | 12 | 10 to 11 | 6.7 to 7.9 | 5.8 to 7.0 |
| Others | No | 1.0 | 0.9 | 0.46 to 0.62 | 0.44 to 0.51 |
| | Yes | 2.6 to 2.7 | 2.3 to 2.4 | 1.5 to 1.9 | 1.4 to 1.7 |
| Mean | | 3.4 | 2.2 to 2.3 | 1.9 to 2.4 | 1.3 to 1.6 |

## At full size

These are single runs of 1,500 dashboards a second without ingest. The later one lacks the rollups of later rows. It also has another seed, a shorter schedule, the advertisers' time zones, multi-day tables and faster scans of tables, so
the gain is not that of this entry alone.

| | Before | After |
|---|---|---|
| p50 / p99, ms | 92 / 544 | 23 / 136 |
| The largest advertiser's p99, ms | 1,184 | 172 |
| Answers that read tables | 96.8% | 100.0% |
| Raw rows per answer | 3.5M | 0.64M |
| CPU ms per dashboard: query threads; event loops and network threads; all threads | 106; 16; 131 | 40; 11; 62 |

By multiplication, 5,000 a second would take about 280 of the 384 cores, without the compilers and compaction. That rate was not run. On two nodes, the shards' scans and plans were then 28 and 42% of the query threads, and no method had over 4%.

## Not kept

| Option | Outcome |
|---|---|
| A memtable's rollup is extended once the scans that it would have saved have cost as much ([patch](options/memtable-rollup-payback.patch)) | No gain at 24 or 100 reports a second |
| Network and query threads run a central node's event loop | 4% of a small dashboard's CPU time. Long tasks of the loop would stall connections. |
| Reports avoid a holder whose cutoff lags ([patch](options/lagging-holders.patch)) | Its test fails with it too: while one holder's disk is full, reports of its two-copy slots stay at an early cutoff. Probably the other copy is never verified. |

## What stands in the way

- **Under 10 CPU ms for a smaller advertiser.** With few rows and 8 shards, a report that includes an open day takes 9.5 ms: 3.7 in query threads, 2.9 in event loops and 2.0 in network threads. That is about 1 ms for each shard, so 16 exceed the target
  before any row is read. The profile is flat, and a third of it is waking threads. Only a report that calls no shard can meet the target, so the shards would have to push their newest rows to the holders.
  Sharing a call between reports does not help: at 1,500 dashboards a second, a coordinator has about 30 a second, for 256 buckets.
- **The largest advertiser's tail.** The 8% of its dashboards that filter by campaign and group by region, publisher, placement or two dimensions, or that group by placement, take 8 to 38 ms on each shard.
  No cube of the newest two minutes has those combinations, so each shard reads about 1.5 million raw rows. A top-N by placement does so in up to three rounds.
