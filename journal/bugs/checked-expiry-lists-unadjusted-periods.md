# Statements listed `unadjusted_periods` after checked expiries

**Found by** an independent test of the core, run by a model.

**Symptom.** After an ordinary expiry, every later statement named a period with a bound inside a quarter hour, although no amount was lost.

**Cause.** The floors did not tell whether their expiry had checked for unbilled amounts.

**Fix.** `retention_checked_expiries` has the floors before and after the latest consecutive checked expiries. A period that can no longer change is omitted if it was countable before them.
Omitting all such periods would hide the losses of `--discard-unbilled` and of release 0.2.0.

**Cost.** An unchecked expiry invalidates the record, so the periods of earlier checked ones are then listed too.

**Test.** `DeletionAssessmentTest.onlyAnUncheckedExpiryLeavesAnUnchangeablePeriodUnadjusted`.
