# Overlapping chains of 0.2.0 billed an adjustment twice

**Found by** an independent test of billing, run by a model. A chain for all advertisers had billed a January adjustment of 5,000. The advertiser's abandoned January chain billed it again after February
was replaced, or if the advertiser also had a separate February statement.

**Cause.** One flag for each advertiser said which kind adjusts all overlaps. It was derived from the present bounds around the last overlap, so a replacement or an unrelated chain changed it.

**Fix.** Each overlap is decided separately, by history. An old release recounted a whole chain with each statement, so the chain that it continued last has billed every change that the other has.
Old statements are those without a document of their read position. Replaced ones still count, so nothing that a later release does changes the order. A replacement computes its
adjustments as if the replaced statement were gone, because its removal can leave the other chain as the only one that covers a period.

Choosing the chain with the latest adjustment needs no mark of the release, but would give a period without changes to an abandoned chain.

**Cost.** A node looks up one document for each statement of overlapping chains, once.

**Not covered.** A chain that covers only part of the other's period was [fixed later](overlaps-with-different-bounds.md). Statements of 0.1.0 have no order of creation, so their ends stand in for it.

**Tests.** `ChainOwnershipTest`. `BillingModelTest` had missed both cases: it changed nothing between old statements, had one old own chain, and never replaced an old statement. It now does all three.
