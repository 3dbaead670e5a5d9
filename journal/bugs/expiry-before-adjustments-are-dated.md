# A change was not billed after an adjustment of 0.1.0 and an expiry

**Found by** reading; the manual admitted it.

**Cause.** An adjustment of release 0.1.0 is a sum over all earlier periods. The first successor divides it by recounting them. If the first period has
expired, a later period's old adjustment cannot be told from a new change, and the change counted as settled.

**Fix.** An expiry that would end the recount of some, but not all, periods of such a chain is refused until the chain has a successor, which stores the division.

**Not covered.** If an earlier release has already expired that period, the information is gone.

**Test.** `DeletionAssessmentTest`.
