# A pending ledger vote committed after a purge

**Found by** an independent test of billing, run by a model.

**Symptom.** A coordinator was killed during the vote on a shorter replacement. A purge passed its check, an unrelated statement then completed the vote, and 10 of 60 impressions were billed.

**Cause.** The [check](statement-races-a-deletion.md) finalized the last entry, but not the vote on the next one.

**Fix.** Under the fence, the check appends the last entry again. That completes a pending vote or takes its sequence number. The repetition is a no-op, by reading also for release 0.2.0, so the format is unchanged.
Only reading the acceptors would miss a value that a minority has accepted.

**Cost.** One ledger entry for each fence and checking node.

**Open.** An empty ledger has no entry to repeat, and release 0.2.0 reads every entry as a statement. So a cluster's first entry can still commit after a deletion.
`DeletionGateTest.pendingFirstLedgerVoteIsDecidedBeforeAPurge` is expected to fail.

**Test.** `DeletionGateTest.pendingLedgerVoteIsDecidedBeforeAPurge`.
