# Recounting only what was added

**Problem.** An hourly pass recounted every hour whose digest had changed. Late events change all 49 open hours, so each row was read about 49 times. Benchmarks of minutes did not show it.

**Decision.** A replica remembers, for each hour, the segments in which it last passed. A pass reads the other rows, and from those segments only the milliseconds in which the advertiser has an
added row or a retraction. It checks that each retraction cancels a row, that no identity remains twice, that the added rows give the difference of the digests, and that reports count as many rows.
That check can only accept. Anything else goes to the full recount, which gives the verdict. Peers' digests and the log audit, which find missing rows, are unchanged.

| Option | Why not |
|---|---|
| Look the new identities up through the filters | A wrong filter is the likeliest cause of a doubled row, so the check would share the fault. |
| Check only the added rows' milliseconds | A lost segment can leave a verified retraction without its row. So retractions are checked in every pass. |
| One set of verified files for the store | A statement's pass covers only some hours of a segment. |
| Store the sets | A restart costs one recount of the changed hours, and needs no format. |

**Result.** `bin/benchmark lifetime --set store_flush_interval=10m --seed 1`, with and without `--whole-hours`: 52M events at 200 a second for three days, and five idle days. The two runs were side by side
on a busy machine. The recount of raw rows took **881 ns per event and replica instead of 6,172**, and the whole life 7,082 instead of 12,321.

That is still about four reads of each row, because at this density every segment is merged several times, and a merged segment is new. Production's density, with fewer merges, was not measured.

**Test.** `VerifiedSegmentsTest` plants second copies and lost segments in a verified hour.

## The present hour

An hour with over a sixteenth of new rows was read whole, so frequent passes read the present hour again each time: 3.5 times per row in five one-minute periods. A pass now finds the time from which reading all rows is cheapest, and checks only the added rows before it.
With passes every 15 minutes, the recount went from 0.37 to 0.22 times the cost of the folds, in two runs at different loads. That includes reading tuple hashes in one loop, whose cache misses overlap.

A recount over several dictionary generations recoded every row of the smaller ones, only to hash it. Rows are now hashed in their own dictionary, and merged and cancelled by that hash.
