# Replacing a statement of 0.2.0 in an overlap billed twice, or refunded

**Found by** an independent test of billing, run by a model. The [fix of overlaps](overlaps-with-different-bounds.md) caused it, before its release.

**Symptom.** After an advertiser's last statement of 0.2.0 was replaced, the chain for all billed 10,000 for 5,000. If the overlap's raw rows had expired, it billed 0 for 75,000.

**Cause.** The replacement moves the time of that chain's last count back. The range of its changes could then end before its start, which negated them. Or its end had no stored sums,
and was counted with all expired events, while its start kept the stored ones.

**Fix.** A reversed range is empty. If only one bound has stored sums, both are counted again, so expired events cancel.

**Open.** A further independent test, run by a model, found two older cases, each in 2 of 2 runs. No fix has been tried, and each has an expected failure in `ChainOwnershipTest`.

- If the replaced statement's chain keeps the adjustments, the replacement repeats a double charge of 0.2.0: 10,000 for 5,000. The chains' order includes replaced statements, and their count times do not.
- After the overlap's raw rows have expired, a replacement makes the other chain bill again what the remaining statements have billed. Storing the sums for every count time would avoid that.

`BillingModelTest` had missed the first case because it expected it: it kept the excess of the replaced statement. Where that chain no longer adjusts a charge, it now expects only the excess of the remaining statements.

**Tests.** The two cases of `ChainOwnershipTest` that start with `replacementBefore` and `replacementAfter`.
