# Replacing a statement of 0.2.0 in an overlap billed twice, or refunded

**Found by** an independent test of billing, run by a model. The [fix of overlaps](overlaps-with-different-bounds.md) caused it, before its release.

**Symptom.** After an advertiser's last statement of 0.2.0 was replaced, the chain for all billed 10,000 for 5,000. If the overlap's raw rows had expired, it billed 0 for 75,000.

**Cause.** The replacement moves the time of that chain's last count back. The range of its changes could then end before its start, which negated them. Or its end had no stored sums,
and was counted with all expired events, while its start kept the stored ones.

**Fix.** A reversed range is empty. If only one bound has stored sums, both are counted again, so expired events cancel.

A further test found [two older cases](replacement-repeats-a-double-charge.md).

**Tests.** The two cases of `ChainOwnershipTest` that start with `replacementBefore` and `replacementAfter`.
