# The recount of an expired start refunded a billed amount

**Found by** an independent test of billing, run by a model. No release had the bug.

**Symptom.** After two expiries with `--discard-unbilled` in a chain with a bound at 23:59:59, the statements billed 7,100 of 12,100.

**Cause.** While a bound is unreadable, the later period's rows or adjustments include the earlier one's changes. Once the earlier start had expired too, [`ExpiredStartRecount`](silently-unadjusted-periods.md)
subtracted them from the later period's own total. Its guard ignored rows, and matched another advertiser's entry of `unadjusted_periods`.

**Fix.** It skips an advertiser whose range could ever have been merged with a predecessor.

**Cost.** A statement does not record its raw floor, so that includes ranges that never were merged. They stay in `unadjusted_periods`.

**Tests.** `DeletionAssessmentTest.expiredStartRefundsNoPredecessorChangeInTheRows` and `...InTheAdjustments`.
