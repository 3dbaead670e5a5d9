# Serving tables of open days

[docs/open-days.md](../docs/open-days.md) describes the result. This entry has the choice of the row set, the measurements, and the related changes to reseals and sealing.

## Problem

Only sealed days had tables. A day stays open for 48 hours after its end, and about 60% of dashboards touch one, so those reports still planned and merged
up to three days on all shards. A table needs a set of rows that is the same on all replicas, that a snapshot can name and skip for free, and whose
exact remainder is cheap. An open day had none: rows do not record their batch, and a correction changes which earlier row is live.

## The row set

| Option | Outcome |
|---|---|
| Provisional seals of hours | Not built. Each would rewrite, copy and verify its rows on three replicas, about 3 µs per event and level. Replicas of a live hour also never have equal rows at the same moment. |
| Hours of event time, as of a cutoff | Not built. Every late event stays in a signed delta until the day is sealed. By calculation, 2% of two days of the largest advertiser is 480M rows, where a delta may have 250,000 groups. |
| The winners as of a cutoff of saving | Not built. If a correction or a later copy arrives first, the original is never live on that replica, so the replicas' files differ. Folds would have to write rows that cancel. |
| **All bodies saved in a range, winners or not** | Chosen |

The store already keeps each distinct body once, with its earliest time of saving, and a retraction copies its row's time. So "the bodies saved before T" is a signed sum
over stored rows, each judged by its own time of saving. Displacing a winner adds a retraction and a superseded copy with the same time, which cancel. Nothing in folds,
flushes or formats changed.

The remainder then has two parts. The winners saved from T on are real events, so they take part in the merge with all its proofs. Only the superseded bodies are signed.
The price is that a correction stays in the delta until the day is sealed, so a mass correction of an open day sends its reports with many groups to the shards.

**Confirmation** compares one checksum of the day's bodies before T, mostly from footers, with the one under which the digests by advertiser were computed. The alternative was to
update those digests in every flush, and to invalidate them in every import, repair, purge and split. With the checksum, no such path can be forgotten.

**Cutoffs wait for every site.** Advancing without a cut-off site would invalidate hours of tables at its replay. Waiting keeps them valid, and costs no more than the shards did before.

## Keeping partitions apart

One store ran in the simulator for 40 minutes at 1/25 of a production shard's peak: 3,750 events/s, `store_segment_rows=640000`. Every 6 s of the last 20 minutes, it planned the present
day by campaign from the cutoff that was at least 70 s old. Each setting ran twice, in turn. Counts were equal in both runs. This build kept eight cutoffs.

| | Merges ignore cutoffs | Partitions are kept apart |
|---|---|---|
| Fold, flush and compaction, µs per event | 2.25 (first in its JVM), 1.66 | 1.66, 1.46 |
| Compaction jobs; mean segments | 190; 54 | 216; 74 |
| Largest advertiser, after the cutoff: raw rows; cube rows; scans | 76,000; 750; 14 | 56,000; 1,500; 17 |
| The same for the whole day, without tables | 43,000; 13,000; 44 | 52,000; 31,000; 117 |
| Longest first checksum after a merge, ms | 47, 20 | 7.3, 6.7 |

- The division costs compaction nothing measurable, but a report **without** tables gets 2.7 times the scans of the present day. It now keeps six cutoffs, which was not measured again.
- It saves only a quarter of the raw rows. Most of those are fresh flushes that have no cube yet, with or without tables. That was a wrong guess: the first cube matters more than the cutoff.
- Its real gain is the tail. Multiplied by 25, the first report after a merge would hash for up to a second, while the others wait. Merges now do that before their commit.
- Dividing flushes seemed unnecessary, since only one spans each cutoff. A [replay](#replays) disproved that.

## Gain and cost

**Reports.** `bin/benchmark slice` ran the largest advertiser's mix with `store_cutoff_period` on and off, one query at a time, without live events. These are single runs, one after the other, on four cores of a machine
whose other load varied. All 3,000 pairs of answers were equal.

| Data | Reports | CPU ms: off | On | Report threads: off | On | Rows on the shards: off | On |
|---|---|---|---|---|---|---|---|
| Three open days, 6M events, 8 shards | Dashboards | 34 | 33 | 16 | 6.7 | 1,086,000 | 0 |
| | Ad hoc | 101 | 90 | 73 | 46 | 3,091,000 | 11,000 |
| 35 days, 16M events, 4 shards | Dashboards | 16 | 28 | 5.6 | 6.6 | 111,000 | 0 |
| | Ad hoc | 62 | 83 | 46 | 58 | 190,000 | 2,000 |

Scans of open days became 1.6 to 2.4 times cheaper, but **the total CPU time showed no gain at these sizes,** and the second pair was worse. Its run with tables coincided with the machine's highest load, which may explain
that; it was not repeated. The gain at production's density, which the layout's model puts at 200 cores, is not measured.

**Building.** `bin/benchmark steady` ran one shard at 50,000 events/s on four shared cores, with a period of 60 s. In its last minute, builds took 3.9 µs per event and exports 3.0, with about 200 tables
of 10,000 rows per period and compilers that were still busy. A period's first table was verified 31 s after its cutoff, and its last after 45 to 48 s. That is one run, before the later work on the builder.
On 66 machines, the ranges took about 7 µs and 70 bytes per event.

**An event is built into tables four times:** for its period, for 30 minutes, for 6 hours and for the sealed day. Each build reads the shards again. At about 4 µs each, that is five times the
3 µs that tables were meant to take, or by calculation 7 cores at production's mean rate. With one level less, a report of three open days would open about 75 tables instead of about 30.
Ranges and sealed days are now [joined from their parts](serving-builds.md#halving-the-builds), and a build takes half the time.

## Replays

After a replay on 66 machines, dashboards had a p99 of 1.2 s with these tables and 0.27 s without, and read no open day's tables. After one of 3 billion events, no new table was even planned in two minutes. There were four causes.

| Cause | Evidence | Change |
|---|---|---|
| Each flush of a replay mixed old times of saving with fresh ones, so it spanned every cutoff since the cut. Replicas refused those cutoffs. | `everyReportReadsTablesDuringAndAfterAReplay` reproduces it. | A flush writes separate segments on either side of each kept cutoff. |
| The idle day was then merged across its last cutoff. | 33 to 41 cores of background threads. This was inferred, and not reproduced. | Idle days stay divided for 10 minutes, and keep their large cubes. Background threads took 52 cores after the larger replay. |
| Each replica hashed the whole backlog for its digests, on one thread. | 17 to 34 cores of exports without a build, nearly all in hashing | Flushes sum the digests. |
| The backlog's builds took up to all cores at normal priority, and a report could wait for the division of 32M rows at each cutoff that it tried. | 30 cores of builds and exports | Low priority for the backlog. Reports wait for at most 4M rows, and request larger divisions. |

**Cutoffs that do not wait for the replaying site** were rejected by reasoning. Rows do not record their site, so a range would no longer be a function of the rows. They would also help little: 3 of that run's 4.3 billion
uncovered events were the replayed ones, whose ranges are incomplete until the replay ends. During a replay, reports therefore depend on the shards' cubes, and on the cores that folds leave.

## Reseals

A reseal destroys the rows that a delta refers to. The store now keeps the absorbed partitions mapped after their deletion, and a shard can confirm its previous seal with them. They are not in the
manifest, because losing them only sends a day to the shards. That also closes the window in which a new seal's digests are unknown, so they need not be stored with the seal.
The shards keep the difference for a fixed time. Releasing it once all tables are verified would need an agreement of all holders.

## Sealing after a load

On four shards, only 10 of 33 loaded days were sealed 190 s after the load. Each waited 300 s to be stable, and then its build, copy and verification ran one after another, 10 s apart.
Tables of ranges for those days would have come sooner, but would all be built twice. Instead a backfill is sealed once it ends, and small days overlap. On a busy machine, 4 shards
then sealed 32 days of 450,000 events within 80 s of the load's end. There is no run of the old rules on that setup.

## What went wrong

- **The first run on 66 machines was slower than without tables,** and half of its reports started again. One slow sender kept adding rows while days were sealed. One replica sealed a day alone, its peers
  could not adopt that, and the layout took the seal. When all three sealed again, the layout waited 360 rounds for the other shards' reseals, which were not due. Now a seal needs two
  replicas, the wait ends 6 rounds after the last change, and small days are sealed again for a remainder of 1/256. The simulator had missed it, because its runs allowed 1,200 rounds to settle.
- **In the same run, a report read up to 1.2 billion raw rows** after a replay, because its cutoff divided large partitions. Idle days were not kept apart, which is the likely cause. They now are, and a replica
  refuses a cutoff that would make a report read over a million raw rows of which it has cubes.
- The check for unflushed bodies walked the whole memtable in every round, which was 37% of one node's query samples there. It now starts from the memtable's earliest time of saving.
- Slots first followed the rows of a day's first range, so they changed when that range was joined. They now follow only shares.
- A purge that left too few rows kept the day's old ranges pending for ever.
- A table that failed its recount was copied back from its other holder. All copies are now discarded.
- [A table could be verified against its own source](bugs/table-verified-against-its-own-source.md).

## Open

- A report still calls every shard for the newest minutes.
- A holder is chosen by its days, not by its cutoffs.
- The digests take 24 bytes per advertiser and kept cutoff, outside the memory budget. By calculation that is about 200 MB with 100,000 advertisers.
- The digests that flushes keep have a quarter of a percent of the heap. After a cut of hours, or a restart, a replica reads the uncovered rows on one thread.
- A mass correction of an open day stays a delta until the day is sealed, so its reports with many groups use the shards.
- Recounts are a background sample, and are not part of a reconciliation run or its report.
