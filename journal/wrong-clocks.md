# Wrong clocks, and reading your own write

## Problem

- All clocks jumped an hour ahead for 8 s. A site that was then cut off stayed `complete` with 8.6% of the events missing, also after
  restarts, because a store only ever raised a watermark.
- One site clock that was 2 h slow answered 527 requests with a final 422. One that was 25 h fast would expire its log.
- The documented way to read a write was a time from the client's clock, which waits for every site and fails with any skew.

## Watermarks

| Option | Result |
|---|---|
| Clamp a future watermark to the present | Rejected by reasoning: it then claims the events up to the present, which it lacks. |
| Ignore it while it is in the future | Wrong once its time has passed. This is what the mutation `FUTURE_WATERMARK` leaves. |
| Discard it in the store and its manifest only | A cut-off mirror keeps offering its last checkpoint (mutation `FUTURE_CHECKPOINT`). |
| Discard it in stores, pending checkpoints and mirrors | Chosen. |

The tolerance of 5 s is a third of the default `max_lag`, and was not tuned. It bounds the error after a correction. Its cost is that a
replica whose clock is slower than that has no watermark, and answers `partial`.

That missed a replica that is killed or paused from before the correction until the wrong time has passed. In 4 of 4 seeds it returned with a
watermark an hour too late, and lacked 9 to 16 acknowledged batches before it.

| Option | Result |
|---|---|
| Discard all watermarks at a start | Rejected by reasoning: after a power loss, a cut-off site would block the statement of a closed period. |
| Discard one that exceeds that of a peer with the same batches | Rejected by reasoning: the stopped replica may have the site's last batch alone. |
| Store each range by which a clock went back, and exchange the ranges with peers | Chosen. A stored watermark inside a range is discarded, and returns if a peer or mirror confirms it. A paused replica or mirror finds the range by its monotonic clock. |

Not solved: a backup, or a whole [rebooted shard](bugs/watermarks-under-wrong-clocks.md), that no running node sees between the correction and the wrong time. Its watermark is then in the past, and
nothing in it shows the error. A backup's author therefore replaces a backup from the future at once.

Other remembered times: a reconciliation run from the future is ignored, an archive mark is made again, and a report's remaining life is
limited to `report_retention`. The archive's scrub cursor was already bounded, and catalog versions only need to increase.

## Sites

Inventories already carry each node's time, so the comparison needs no new message. A peer's time advances with the own monotonic clock,
so a jump of the own clock shows at once, also while the peer is down.

Refusing every write on any disagreement would stop a site with two differently slow clocks, which is a tolerated fault. So a node refuses
everything only when its peers agree with each other. Release times are corrected rather than discarded: the present is a true upper
bound for them, and without one the log would expire at once.

Retention no longer uses the wall clock ([slow-clocks-shorten-retention.md](bugs/slow-clocks-shorten-retention.md)).

## Log positions

| Form | Result |
|---|---|
| The request's own batches | Senders interleave, so a producer's union grows with every request. |
| Every offset up to the batch | A stream can have permanent gaps, and the query would never be answered. |
| The run of acknowledged offsets up to the batch | Chosen. A union has one entry per stream and gap. |
