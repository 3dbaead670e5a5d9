# An undone takeover dropped a statement whose times were billed again

**Found by** reading; the manual admitted it.

**Symptom.** A takeover lacked a statement, and billed its times again. After the undo, the first statement gave 404, and only a log line named it. Both may have been invoiced.

**Cause.** A displaced ledger entry that failed the overlap check was ignored. That decision was not stored, so a later replacement and a restart could reverse it.

**Fix.** The statement is listed with `replaced_by`, which already tells clients to cancel an invoice. An immutable `statement-cancellation` document stores the decision; a ledger entry was rejected, since 0.2.0 would
take it for a valid statement after a rollback. A restore also keeps the entries that a later lineage has overwritten.

**Cost.** One more round of requests for each listing, in a cluster that has displaced entries.

**Tests.** `DocumentRecoveryTest.undoneTakeoverKeepsItsChangesAndDropsConflictingUnconfirmedOnes`, `DocumentCopiesTest.restoreKeepsAnEntryThatALaterLineageHasReplaced`.
