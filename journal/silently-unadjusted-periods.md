# A statement did not say that it could miss changes

**Found by** reading; the manual admitted it.

**Symptom.** After an expiry by release 0.2.0, a backfill of a billed period was never billed, and no statement said so.

**Cause.** The period had [no readable start](raw-expiry-drops-adjustment.md), or an [adjustment of 0.1.0](expiry-before-adjustments-are-dated.md) could belong to an expired period.
`expired_before` named neither, because it follows only the rollup floor.

**Fix.** A statement lists such periods in `unadjusted_periods`, and then has format version 3.

**Open.** The amount is still not billed. The stored sum is that of an expired and a retained part, so a change of the retained part equals another division of that sum.
[Times of saving](overlaps-with-different-bounds.md) could identify the changes since the chain's last statement; that was not built.
`DeletionAssessmentTest.adjustsAPeriodThatAnUnguardedExpiryHasLeftWithoutAReadableStart` is expected to fail.

**Tests.** `DeletionAssessmentTest`.
