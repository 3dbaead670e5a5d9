# The slowest scans of tables

## Problem

At 500 reports/s on 66 machines, the largest advertiser's ad hoc p99 was 1.6 to 3.9 s. Its base has about 45 million keys and entries a day. Of the 130 slowest reports, 18 read 70 to 94 million a day, so they scanned it twice, and ten read 119 to 430.

## Method

`bin/benchmark serving-tables` with 28 days of 330,000 events of every 8th campaign and publisher is about one partition of that run. It ran 113 of those slow reports over all days, without edges, on 8 threads.
The host's speed changed by a third within minutes, so two builds ran at the same time on the same 4 cores. That doubles the time per row. Their answers were equal. One node has one source, so it cannot show the rounds of a cluster.

## Changes

| Change | Reason | Own gain |
|---|---|---|
| A slot that returns leading groups keeps all of them, up to one for 24 rows, unless its tables are ordered by a key of the report | The lookup that follows skips no leaves. The former rule needed a small product of the keys' values, which a region and an hour exceed although a publisher has few regions. | One scan instead of two, in `SharedScanTest`. Not timed. |
| A slot returns one row for 8,192 that it reads, up to the whole limit | It returned 3/8 of the limit. The largest publisher has nearly all leading groups, so the slowest slot ran twice. | By reasoning only |
| A unit's tables are always merged, and one may have 4 million groups | A merged table over a million groups discarded a complete scan. | One of the 113 reports read 17M rows instead of 34M. The mean did not change. |
| The directory of placements is built without branches, in two cells per value | Every report by placement builds one. | 19 to 8 ms for 512,000 values |
| Lookups hash from one table per axis, test a Bloom filter for each row, and the list only for each group. Two sums are added in one loop, and a growing index compares no keys. | | 8% of the CPU time together, and 6% with tables of 7 days |
| A window is as wide as the slot's own groups allow, and halves if it lacks memory or is displaced. It keeps its groups' hashes. | An exchange's ranges suit its largest source, so a slot of mean size scanned four times too often. | For 4.7M groups in 150 ranges, 7 scans instead of 28. Two such slots on one node took 26 instead of 56, and 8.5 CPU s instead of 14.0. |
| Holders count distinct values in place | All groups passed through the coordinator, one range after another. | One scan of each slot, in `GroupExchangeTest`. Not timed. |

On 66 machines at 500 reports/s, the p99 was then 1.2 and 0.9 s in the two phases that had 1.6 and 3.9. That run had another seed, multi-day tables and daily rollups, and lacked the change to windows, so it does not show these changes' share.
Its two slowest reports, of 8 and 9 s, grouped by hour, creative and more, without publisher or placement. They led to that change.

## What did not pay

- **Fewer threads for large hash tables** ([patch](options/fewer-scan-threads.patch)) saved 4% of the CPU time, with 3 threads instead of 8.
- **Reading strings in dictionary order, and hashing them once for all passes** ([patch](options/ordered-string-reads.patch)), on the shards. A top-N of 4 million unique placements took 12.4 CPU s instead of 13.0, and one of URLs 9% longer.
- **One loop from an entry to its sums** took 2.9 ns in a microbenchmark, against 2.1 to 2.5 for the separate loops.

## Against the roofline

| CPU ns for each key or entry | |
|---|---|
| A bare loop on decoded arrays, with two sums | 1.8 to 4.5 |
| On this host: a loop of two lookups; with a selection; adding two sums | 0.9; 2.0; 1.2 to 1.6 |
| Scans of the base with few groups | 6 to 8 |
| The ad hoc mix | 10.6 |
| The slowest reports, with millions of groups, run alone | 15 to 30 |

A row passes about six such loops, beside the copy, checksum and unpacking of its block. So only SIMD gathers or fewer rows would change the scans with few groups. In the slowest reports, hashing takes a quarter, merging tables 7%, and allocating them 10%.
Partitioning their rows by radix would save an estimated 15%, and was not built.

## What stands in the way

| Target | Obstacle |
|---|---|
| Ad hoc p99 under 1 s at production's density | The largest publisher's partition runs on one node. Ten days of it at that run's density take 0.2 to 0.9 CPU s for the slowest reports. A slot with over a million groups still scans once for each million in an exchange on all nodes. |
| A dashboard by a declared dimension at twice a built-in one's cost | It is 3.6 times in the mean (5.95 against 1.66 ms) and 1.5 at the median, on 4 days of a million events. The slowest group by one of 2,000 to 5,000 values and by a second dimension or the hour. The budget has no room for rollups that large, so they read the base: 376,000 rows in the mean against 83,000. A row costs no more. |
| Built-in reports at 1.2 times with the wide schema | Dashboards take 1.24 times (1.46 against 1.18 ms, in separate runs), because 10 event types make 2.8 times the entries. A group with only declared types is a row of the report, so none can be skipped. |
| Independent dimensions at 1.5 times | Unchanged: keys hardly repeat, so few rollups are smaller than the base. |
| Placements that never repeat | 65 of 200 ad hoc reports go to the shards. On two shards none was refused, but a top-N by cost takes 1.5 µs per event: all sums are alike, so no threshold proves it, and every group's string is decoded and merged. Rounds of hashes and sums alone would avoid that. |
| Reports by `minute` | They read raw rows. A rollup by minute needs a new format of cubes or tables. |
| Distinct counts | With `compare`, or where slots share groups, they still pass through the coordinator. |
