# The largest advertiser's scans

## Problem

At 500 reports/s on 66 machines, the largest advertiser's ad hoc p99 was 17 s or a refusal. Its base had about 1.3 billion keys and entries, and the slowest reports read 5 to 9 billion. So they scanned it
several times, and most of them grouped by placement. Its dashboards with a campaign filter read up to 320M.

The host was busy during all measurements, which are single runs. Counts of rows are exact; differences of CPU time below a quarter are not established.

## Causes and changes

| Cause | Change | Rejected by reasoning |
|---|---|---|
| A placement might occur in several partitions, so 64 slots were 64 sources. Each returned 2N + 20 rows, the bound on unseen groups was the sum of 64 last rows, and a guess failed twice before the exchange. That began with a scan, to prove the hierarchy. | The holders hash their dictionaries' values, and the coordinator builds a directory of them. It exists only if no two slots share a value, and it routes lookups and the shards' groups. | Adding the publisher as a key: the shards must then prove their pairs too. Caching the directory: open days change it constantly. |
| Every pass of an exchange scanned all slots, although only the busiest needed so many passes. | Producers keep up to eight ranges, and each slot joins as many as its own chunks allow. | Larger passes for all, which had caused refusals for memory |
| Each round of a search scanned again: a wider guess, a lookup, the count of all groups, and each range of hashes. The former windows were too small for the ranges of a node with a 10 GB heap. | A holder keeps all groups for the report's later rounds, if they are under 1/64 of the rows, or 1/4 once it has been asked again. | Keys without the report's id, which would be a result cache |
| Leaves spanned all ads of their tile, and a partition's small rollups have about three ranges of ads. | Rollups with up to three axes sort a tile by ad. | The same for the base, whose leaves by country serve ad hoc filters |
| Translating codes took 16% of a scan. | Plain arrays or the identity, and loops over whole leaves | |
| Entries by quarter hour filled the budget, so dashboards fell back to far larger rollups. | Daily rollups for advertisers with a zone | |

## Measured

**One node,** 28 days, 400 queries of each class. The translation alone:

| Data | Ad hoc CPU ms | Dashboards |
|---|---|---|
| 330,000 events a day of every 8th campaign and publisher, about one partition of the full-size run | 45 to 29 | 6.2 to 4.8 |
| Production's density, every 100th | 32 to 24 | 2.8 to 2.5 |

**33 central nodes in one JVM,** with 64 partitions of 12.6M events. A scan of the base reads about 20M rows. All answers were equal. CPU is that of the report threads, with cold code.

| 400 queries of each class | Ad hoc: mean; p99 of rows | CPU ms | Dashboards' CPU ms |
|---|---|---|---|
| Before | 4.3M; 38M | 231; 1,714 | |
| Translation, directory for ad hoc queries, joined ranges | 3.9M; 32M | 176; 1,213 | 43; 527 |
| Kept groups, and the directory for dashboards | 3.9M; 25M | 168; 1,197 | 31; 224 |

The shards' groups were few enough to travel with the first call, unlike at full size. Forced to stay on the shards, they added a tenth to the rows of 70 costly reports. The gain of
keeping the groups that a count finds was not measured by itself. `GroupExchangeTest` shows that of joined ranges.

**Daily rollups,** one node, 8 days of 1.5M events of every 20th campaign and publisher:

| 1,500 dashboards | Rows | CPU ms: mean; p99 | Bytes per event |
|---|---|---|---|
| Before | 223,000 | 2.9; 31 | 16.3 |
| With the advertiser's zone | 61,000 | 1.6; 13 | 15.2 |
| With daily rollups, but without its zone | 410,000 | 3.9; 42 | 15.0 |

Because of the last row, an advertiser whose days are those of UTC gets none. Ad hoc queries read 6% fewer rows. With all advertisers, builds took 2.6 µs per event instead of 2.4. The smaller ones'
dashboards read a fifth fewer rows, but took 2.1 ms instead of 1.3. Tests shared the cores during that run, and the first third of its queries showed no difference, so the cause is open.

**The order by ad gains less than expected.** With those daily rollups, filtered dashboards read 72,000 rows instead of 90,000, in the same CPU time. At a partition's density and without a zone it changed nothing,
probably because those dashboards read rollups with more axes.

**Harder data,** one node, 8 days of 500,000 events of the largest advertiser, with its zone. These are the same 600 dashboards and 250 ad hoc queries on both kinds of data, without those left to the shards.

| Data | Dashboards: plain; hard CPU ms | Ad hoc | Left to the shards: dashboards; ad hoc |
|---|---|---|---|
| Placements that never repeat | 2.8; 2.7 | 19; 21 | 2%; 32% |
| Independent dimensions | 3.2; 12.5 | 22; 64 | None |

## Spans and larger budgets

One node, 32 distinct days of every 50th campaign and publisher at production's density: 72M events, and 1,000 new queries of each class, without daily rollups. Answers were not compared.
Three queries are left out, because the benchmark then lost the time of a thread that ended. The mix weighs dashboards 85%.

| Span; budget | Bytes per event | Ad hoc: rows; CPU ms | Dashboards | CPU of the mix |
|---|---|---|---|---|
| 1 day; 8 | 14.6 | 7.1M; 71 | 0.64M; 6.0 | 1 |
| 8 days; 8 | 12.8 | 5.1M; 52 | 0.95M; 7.7 | 0.92 |
| 1 day; 16 | 22.4 | 5.4M; 62 | 0.26M; 4.2 | 0.83 |
| 8 days; 16 | 20.9 | 3.7M; 45 | 0.35M; 4.3 | 0.66 |

**Spans alone do not pay:** the mix gains 8%, dashboards lose a quarter, and every day needs another build. A larger budget gains 17% for half as many bytes again, and daily rollups give dashboards more for none.
**Together they gain a third, so they are not refuted.** They were [built later](serving-spans.md), and gained less. Spans need tables that a correction of one day does not invalidate, and the budget needs the space of the shards' cubes.
The slice understates both, since it lacks the 25 largest publishers, and its rollups without inventory or ads are 50 times less dense than production's.

## Cores in production

This is modelled from two points, with different queries. An ad hoc query took 24 ms on every 100th campaign and publisher, and 71 ms on every 50th, so the cost grew with the power 1.56 of the step.
That gives 32 s for the whole advertiser, and 600 cores at 18.75 queries/s. With the power 2 of the number of keys it gives 3,300, which overstates every report that lacks ads or inventory.

## What went wrong

- Simple reports with a small limit first went without the directory. One of them then sent thousands of chunks to all nodes, and fell back to the shards. A later report of that run never returned, while the nodes
  logged pauses of up to 33 s. That did not recur with the directory, and its cause was not found.
- Ascending orders by impressions or cost went straight to the exchange for a while, since their guess had failed in a trace. On 66 machines two such reports with many keys were then refused for memory.
  With many keys, groups of only clicks or conversions tie at 0 and can prove the guess, so the change was withdrawn. Whether it caused those refusals is not established.
- One JVM cannot host 51 nodes under load: 123 threads waited to unmap files, which visits all 1,200 threads each time.
- The parallel collector with the launcher's pause goal of 20 ms spent 80% of its time collecting. That wasted the one run of a large slice on an idle machine.
- The slice had no zones in its catalog, so the cubes of both builds followed UTC.

## What stands in the way

[The slowest scans](slowest-scans.md) has later changes and measurements.

| Target | Obstacle |
|---|---|
| A seventh of the CPU time | A small slice is dominated by messages. In scans, a key or entry takes 10 ns, against 1.8 to 4.5 for a bare loop on decoded arrays. The profile is flat: decoding and checking blocks take about a quarter, and no method over 11%. Millions of groups take up to 40 ns, since a unit is at least one tile of every day, and exceeds the core's cache. |
| Ad hoc p99 under 1 s at production's density | Ratios and ascending sums still read the whole base once. The largest publisher has 13.5% of the events, and its partition runs on one node. |
| 1.5 GB/s of disk reads | [Measured later](serving-spans.md#disk-reads) |
| At most 1.5 times the cost on independent dimensions | It is 3.9 for dashboards and 2.9 for ad hoc queries. Keys hardly repeat there, so few rollups are smaller than the base. |
| No refusals with page URLs | Tables omit them, because a report merges the dictionaries of all its days. They would need groups keyed by the values' hashes, and partitions by placement. |
