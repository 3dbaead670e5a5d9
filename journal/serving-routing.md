# The path of a report on serving tables

[docs/serving-reports.md](../docs/serving-reports.md) describes the result. [The first design](serving-cluster.md) has the choices behind confirmation and placement.

## Problem

In the [second full-size run](full-size-runs.md), one to three ad hoc reports timed out in every phase. All ranked every group of a large advertiser, by a descending ratio or an ascending sum. Such a merge had two
ranges of a million groups in flight, whatever the size of the cluster. With tables it was worse: holders could not be delegates, so one coordinator merged everything. A top-N also looked all of its
candidates up on every holder, and the largest advertiser's ad hoc reports cost more with tables than without.

Of the 99 groupings that timed out, 38 had the publisher, 34 the placement without it, and 27 neither. So finishing only the groups that have the partition key would have left most of them.

## Choices

**Holders check the digests.** The coordinator had looked up each table's digest, and compared it with the shards' sum. Sending that sum to the holder is the same check. The lookup then says only which days exist, which is the same for
all advertisers of a bucket, and can be cached. A stale entry costs a restart, never a wrong answer.

**One call for each slot, not for each node.** That is 64 calls instead of about 40, but any copy can answer a slot. So a slow or failed holder costs one repeated scan instead of the report, and a node's
merged dictionaries do not depend on which of its slots a report chose.

**The shards are asked first.** Their few ordinary groups then join the delta, and a smaller advertiser's report is one call to each shard and one to its holder. For a top-N by a sum, that first call is the search's
own first round, so a shard with many groups wastes no scan.

| How shards' large parts reach the holders | Outcome |
|---|---|
| Through the coordinator | It is one thread for millions of rows. Kept for up to 65,536 groups, where merging first removes 15 of 16 copies. |
| Each holder runs a filtered scan on each shard | Not built: 64 scans of the same raw rows. |
| Shards push | Not built: a hedged shard call would push from two snapshots, and a failed holder would lose its input. |
| **Shards keep chunks, and holders fetch them** | Chosen. A second holder can fetch them again. |

**Sending is the last resort.** A dashboard by publisher would send 100,000 groups from each shard, where the threshold search sends 2,020. So the exchange replaces only the merge of all groups, and every shortcut still precedes it.

| Reports by placement, ad group or creative | Outcome |
|---|---|
| Assume a hierarchy | Wrong answers where publishers share a placement. |
| Always exchange by the hash of all keys | Correct, but every group is materialized, sent and merged. Kept as the fallback. |
| **Prove the dependency for this report** | Chosen. Each slot returns a hash of the placement of each of its pairs. If no hash repeats, the publisher is added as a key, and dropped from the result. |

Summaries were divided by day, so a report by ad group and region had parts on four nodes, and by campaign on all of them. They are now partitioned by campaign, and use the same two cases.

**Disjoint slots are one source.** The first version let each slot run the whole search. A top 1,000 by a sparse sum then looked up 64,000 groups. As one source, each slot returns six times its equal share, and the few
that may have more are asked again. A costly scan gets 24 shares, because repeating it would double the report's time.

**A top-N looks up only what can win.** No candidate was exact unless every source had returned it, so there was no threshold, and all were looked up. The returned sums now give a guess of the threshold. Negative parts can
make it too high, which the looked-up sums show, and a second lookup follows.

**Several advertisers.** Their digests by advertiser would be 3,000 for each day and shard. The layout follows from the seals, so the shards confirm one digest a day, and each holder the layout's. The coordinator adds the
delta to all groups, so it needs no routing, but the result must be small.

**Small days have no tables.** Four shards with 500,000 events a day had shown no gain, and sixteen with a million had. The threshold is a million; nothing between was measured.

## Measured

Sixteen shards in the simulator, on one thread of a busy machine, without sockets, TLS or thread handoffs. The data was 14 sealed days of 400,000 generated events, with `serving_partition_rows=1400`, so that the largest advertiser had 64
partitions. Half a further day, with 300,000 events, had no tables. Each query ran with tables and then on the shards, and all pairs of answers were equal. At this density keys hardly repeat, so this shows the cost of coordination.

| Reports | Count | Mean CPU ms with tables | On the shards |
|---|---|---|---|
| Smaller advertisers' dashboards, sealed days only | 242 | 6.5 | 11.3 |
| The same, with the open day | 661 | 10.8 | 14.3 |
| Smaller advertisers, ad hoc | 294 | 12.7 | 24.7 |
| Largest advertiser's dashboards, sealed days only | 86 | 14.1 | 33.9 |
| The same, with the open day | 211 | 27.5 | 43.3 |
| Largest advertiser, ad hoc | 100 | 65.5 | 99.5 |
| All advertisers, sealed days only | 3 | 311 | 986 |
| The same, with the open day | 3 | 376 | 991 |

These are the third round of one run, before negotiation and the smaller passes. Single reports can still lose: the worst, a top 10 by placement and four other keys, took 1,386 ms against 449.

The profile of the smaller advertisers' dashboards is flat. Decoding requests took 9.5%, other JSON 9%, finding the digests 7.5%, choosing replicas 4%, and planning the shards' scans 5%.

## What went wrong

- An output stayed in memory for a minute when a report started again while its response was on its way. The property test now checks that none is left, and a cancellation frees the output of its scan.
- A failed threshold search grew eight times, whatever it had missed by. One dashboard sent 17 MB that way. The factor now follows the miss, and a guess that would cost more than ranking in place is not made.
- The exchange was first built only for reports that read tables. In a run on 12 machines, the tables of a large load were still being built minutes later, and those reports timed out as before.
- A coordinator remembered a day whose digests differed for 5 s, by advertiser. In the third full-size run two days were unconfirmed for minutes, and at 125 reports/s over 48 coordinators that memory was nearly never
  used: 62 reports a second started again. Remembering the day for all advertisers would give up its tables where only one has changed. A coordinator now negotiates for a minute after any mismatch. Shards seal again at different
  times, so the choice between two seals for each is a subset sum of digests, which meeting in the middle solves for 24 shards.
- In that run, heavy exchanges exhausted the memory of the holders of hot slots, and each pass was admitted like a new, cheap report. Passes are now smaller, alternate between the copies, and carry the cost
  of the earlier ones. The effect was not measured by itself, and more passes scan the shards' rows more often.

## What stands in the way

| Gap | Next step |
|---|---|
| A report with an open day calls every shard. | [Shards could push their newest rows](report-round-trips.md#not-built). |
| A top 1,000 by placement fetches 2,020 rows from each of 64 slots, because its bound assumes that all share a group. | Slots return the hashes of their dictionary's values, whose greatest multiplicity replaces 64 in the bound. |
| Each pass of an exchange scans the shards' rows again, and on all nodes also the tables. | Passes by ranges of a key, which skip leaves; shards spill the chunks of one scan to disk. |
| Lookups of keys are JSON. | A binary list, like the deltas |
| `"source": "shards"`, comparisons, large limits and the candidates of a Bloom filter still use delegates and windows of hashes. | Move the exchange into the query module, and delete those. |
| Reports of several advertisers read open days from the shards. | Confirm a cutoff for all advertisers |
| A slow coordinator forwards only the shards' part of its reports. | Forward the whole report. |
| A refusal waits for the event loop. | Publish the headroom for the request threads. |
