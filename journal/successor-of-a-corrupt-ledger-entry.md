# The successor of a corrupt ledger entry leaves the list of statements (open)

**Found by** an independent test of takeovers, run by a model.

**Symptom.** A takeover names a corrupt ledger entry at the previous `backup_url`, and continues. The next statement of that chain is then readable by id, but is not listed, and nothing names it.
It returns once its predecessor is created again with equal amounts.

**Cause.** A displaced statement is appended to the ledger only after its predecessor, because adjustments are computed from the whole chain.

**No fix was tried.** The list would need a state for a statement that is valid but cannot be continued.

**Test.** `DocumentRecoveryTest.successorOfALostLedgerEntryIsListed` is expected to fail.
