# A purge deleted a month between two chains

**Found by** an independent test of billing, run by a model. January was billed, and March had a statement without `previous`.
`/v1/unbilled` had no rows, and a purge deleted February.

**Cause.** Only the latest chain of each kind had a remainder, the times after its last statement.

**Fix.** Every chain has one. For each advertiser it ends where any other chain starts to bill, so no amount is listed twice.

The model test then found that a chain which another follows without a gap could not bill its adjustments, except by replacing its last
statement, which the rollup floor can forbid. A successor may therefore have an empty period.

**Cost.** One more query for each chain and distinct range.

**Tests.** `DeletionAssessmentTest`; `BillingModelTest`.
