# A statement did not say that it could miss changes

**Found by** reading; the manual admitted it.

**Symptom.** After an expiry by release 0.2.0, a backfill of a billed period was never billed, and no statement said so.

**Cause.** The period had [no readable start](raw-expiry-drops-adjustment.md), or an [adjustment of 0.1.0](expiry-before-adjustments-are-dated.md) could belong to an expired period.
`expired_before` named neither, because it follows only the rollup floor.

**Fix.** A statement lists such periods in `unadjusted_periods`, and then has format version 3.

If only raw rows have expired, `ExpiredStartRecount` also adjusts each campaign that has no event in the quarter hour of the period's start: its sum is exact without that bound.
That costs two rollup queries for each such range. It skips a campaign whose billed amounts [could belong to another period](expired-start-refunds-a-predecessor.md), and an advertiser in an overlap.

**Open.** Other changes are still not billed. The stored sum is that of an expired and a retained part. Suppose that it is 1, and the retained part now has one event.
Either the statement billed that event and nothing is due, or it billed an expired one and 1 is due. Only the event's [time of saving](overlaps-with-different-bounds.md) can differ between these histories.
It has none at feature level 1, and the same one if a cut-off site held it, so no rule is exact.

A raw scan that bills what was saved after the statement's `created_at` was rejected without being built, because nothing stored tells whether an event's time is usable. The two times come from different clocks:
if a site's is ahead, an event that the statement has read is billed again. And the later void of an event that a cut-off site held refunds an amount that was never billed. Both would replace a listed omission with a wrong invoice.
`DeletionAssessmentTest.adjustsAPeriodWhoseFirstRollupsAnUnguardedExpiryHasDeleted` is expected to fail.

**Tests.** `DeletionAssessmentTest`.
