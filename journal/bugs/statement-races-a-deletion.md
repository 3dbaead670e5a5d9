# A statement during a purge or expiry escaped its check

**Found by** an independent test of the core, run by a model.

**Symptom.** A replacement shortened the last statement during a purge. Both succeeded, and 1,000 of 6,000 was billed. A statement during an expiry could get the rollup floor inside its period, whose backfills were then never billed.

**Cause.** The deletion fenced only the sites. Nothing ordered its check and a ledger append.

**Fix.** An append gets 503 `retention_changed` if its topology has a fence, or other floors or purges than the statement was computed with. Under a fence, the check first makes the ledger final
for older topologies. An expiry of only rollups had no fence, so every expiry now sets `retention_expiry_in_progress`.

**Cost.** No statement can be created during a deletion, or after a killed command until it is run again. An expiry of only rollups takes one more topology version.

**Not tested.** A node that pauses inside an append for the whole deletion. [Its vote is decided](pending-vote-after-a-purge.md) as a killed node's is.

**Tests.** `DeletionGateTest.statementWaitsForAPendingPurge`, `RetentionCommandTest.expiryOfOnlyRollupsHoldsBackStatementsUntilItEnds`, and `DeletionAssessmentTest.statementThatWasComputedBeforeAnExpiryIsNotStoredAfterIt`.
