# Replacing a statement of 0.2.0 repeated its double charge

**Found by** an independent test of billing, run by a model. Reading found the third case.

**Symptom.** The valid statements billed 10,000 for 5,000 after a replacement in an overlap:

1. if 0.2.0 had billed the change in both chains;
2. if the overlap's raw rows had expired;
3. if a third chain had adjusted the overlap since the upgrade.

**Cause.** The chains' order included replaced statements, and their count times did not, so the "later" chain subtracted nothing that the other had billed.
A replacement could also need sums for a count time that nobody had stored, or cede a statement whose chain had billed adjustments since.

**Fix.** A chain whose count time moves before the other's subtracts the changes in between. The time moves only for periods that the replaced statement adjusted.
Where such a period is the whole overlap, those adjustments give the amount without raw rows. A replacement cedes no further statement.
`OverlapReplacement` refuses, with `data_expired`, a replacement that would have to read deleted events.

| Rejected option | Obstacle |
|---|---|
| Order the chains without replaced statements | The owner of an overlap would change after its chain has billed adjustments. |
| Store sums for every count time | A chain may have no successor to store them in before the expiry, and 0.2.0 stored none. |
| Derive the expired part from the billed sum and the retained part | A later event of the retained part without a time of saving would never be billed. |

**Cost.** Case 2 is refused; the chain can still be continued. Statements of 0.1.0 have no count time, and [their sums do not tell](overlaps-with-different-bounds.md) one change in the overlap from two outside it.
So replacing one gets `statement_conflict` if the other chain has adjusted one of the same campaigns, unless that chain adjusts the whole period.

**Tests.** The replacement cases of `ChainOwnershipTest`. `BillingModelTest` had expected case 1. It now allows only the excess in valid statements of 0.2.0, and also replaces them after deletions.

Its seed 6172 with different bounds failed an intermediate check, and the model was wrong. One chain's statement of 0.2.0 billed 116, the other chain refunded it after a void, and the first statement was then replaced.
The net is -116 until the next statement of the refunding chain, which alone adjusts that overlap. For such a charge, the check now requires `/v1/unbilled` to list the difference. The final checks are unchanged, and the seed is a test of its own.
