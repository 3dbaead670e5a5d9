# A pending ledger vote committed after a purge

**Found by** an independent test of billing, run by a model.

**Symptom.** A coordinator was killed during the vote on a shorter replacement. A purge passed its check, an unrelated statement then completed the vote, and 10 of 60 impressions were billed.

**Cause.** The [check](statement-races-a-deletion.md) finalized the last entry, but not the vote on the next one.

**Fix.** Under the fence, the check appends the last entry again. That completes a pending vote or takes its sequence number. The repetition is a no-op, by reading also for release 0.2.0, so the format is unchanged.
Only reading the acceptors would miss a value that a minority has accepted.

An empty ledger has no entry to repeat, so it gets one with the id `none`, which readers skip. Release 0.2.0 reads every entry as a statement, so this one has an empty period and replaces itself.
It has no content, which a purge on a full disk could not write. A Paxos promise without an entry would not stop a paused coordinator, which retries with a higher ballot.

**Cost.** One ledger entry for each fence and checking node, so a deletion needs the ledger's quorum even without statements. After a rollback, release 0.2.0 lists `none` as a replaced statement of 1970.

**Tests.** `pendingLedgerVoteIsDecidedBeforeAPurge`, `pendingFirstLedgerVoteIsDecidedBeforeAPurge` and `firstAppendThatBeganBeforeAPurgeAddsNoEntry` in `DeletionGateTest`.
