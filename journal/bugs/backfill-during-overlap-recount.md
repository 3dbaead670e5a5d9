# A backfill during a statement gave false adjustments in an overlap

**Found by** an independent test of billing, run by a model, before the release of the [fix of overlaps](overlaps-with-different-bounds.md).

**Symptom.** While the overlap of two stored chains was backfilled, 7 of 8 statements of the chain that must not adjust it had adjustments, from -110 to +100 impressions.

**Cause.** The period and its overlap were read by separate queries, and their difference was billed.

**Fix.** The advertiser's period is the sum of its overlaps and of the ranges between them. Each overlap is read once, so it cancels exactly.

**Cost.** Two more queries for each such overlap.

**Test.** `ChainOwnershipTest.backfillOfAnOverlapDuringAStatementIsLeftToTheOtherChain`.
