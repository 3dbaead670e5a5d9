# Comparing two ranges

## Problem

0.1.0 computed the current range's rows, and then looked their keys up in the other range, pairing the n-th time buckets.
A campaign that fell from 900 to 0 had no row, so the rows showed spend doubling while it fell by 80%. After a leap day,
1 March 2025 was compared with 29 February 2024. A weekly report set six days against one.

## Which rows exist

Groups that exist only in the other range have current sums of zero, so where they sort depends on `order_by`: last for
"most cost", first for "fewest clicks", anywhere for an order by keys. None of these options was timed.

| Option | Outcome |
|---|---|
| Fetch all groups of both ranges and join them | Simple, but a top 10 of millions of groups transfers them all. Asynchronous reports do this, one hash range at a time, because they fetch everything anyway. |
| Take the top N, then search the other range for missing groups | Needs its own proof of when to stop, and a fallback for an ascending order in which few groups are missing. That repeats the shard merge. |
| Scan both ranges in one aggregation with a presence column | Fewest scans, but every kernel, spill record and pruning bound changes. |
| **Each shard joins the merge twice, the second time with the other range's keys and sums of zero** | Chosen. The threshold algorithm, semi-join and hash-range merge apply unchanged, with their proofs. |

With few groups this is one scan per range, as before, because a complete first result is reused for the previous values. With more than
2N + 500 groups in the other range, the zero shards are truncated, which usually costs one more lookup round than in 0.1.0. Telling the
threshold algorithm that those shards add nothing would save it.

## Which times meet

Mapping bucket to bucket cannot give equal spans: a month's first week and the previous month's first week have different lengths. So the
events move, and are then grouped by the current range's buckets. A shard does that without touching rows: the range is cut into segments with
one distance, and a bucket is a segment's part. Time without a counterpart is left out of the plan, and the coordinator sums each such interval separately.

The unit is derived from the two ranges alone, so `previous_period` and the same explicit range give one answer. Rules that were wrong:

- Months whenever both ranges start on the same day of the month: 30 days from 15 February against 30 days from 15 January lost three days, though the spans are equal.
- Always days or months: the last six hours against the six before shift by zero days, and nothing meets.
- Days between the local start dates: the last 168 hours from 00:30, across a change to summer time, start at 23:30, which gave 8 days.
- A missing date never has a counterpart: February by month would be compared with 28 days of January, and disagree with the totals above it.

The property test shifts each event on its own with `ZonedDateTime`, sharing no code with the segments.

## Currencies

`mixed_currencies` could depend on which advertisers have events, or only on the request and the catalog. The first needs another scan, and
lets a scheduled report fail on the day that a new advertiser starts. The second was chosen.
