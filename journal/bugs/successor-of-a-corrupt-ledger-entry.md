# The successor of a corrupt ledger entry left the list of statements

**Found by** an independent test of takeovers, run by a model.

**Symptom.** A takeover named a corrupt ledger entry at the previous `backup_url`, and continued. The next statement of that chain was then readable by id, but was not listed.
Its period could be billed again, which cancelled it without a request to replace it.

**Cause.** A displaced statement was appended to the ledger only after its predecessor, because adjustments are computed from the whole chain. Until then the index lacked it.

**Fix.** A reference from a later entry proves that a statement was in the ledger, so its entry is rebuilt from its content. If the content is lost, the successors enter the index without
a ledger entry: they are listed, conflict with new statements, and can be replaced. The replacement of a lost statement is appended, because it does not depend on it.

**Cost.** A rebuilt entry has its successor's `created_at`. If it was a chain's last statement of 0.2.0 in an [overlap](overlaps-with-different-bounds.md), changes between the two times count as billed by it.
Creating a statement lists the displaced entries once more.

**Tests.** The four cases of `DocumentRecoveryTest` with `lost` in their names.
