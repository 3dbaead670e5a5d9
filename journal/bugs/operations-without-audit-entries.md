# An operation ran although its audit entry could not be written

**Found by** reading; the manual admitted it.

**Cause.** The only entry was written after the operation. A crash in between also left none.

**Fix.** An entry with `"phase":"started"` is synced first, and its failure refuses the request. A failed append is truncated, so that it cannot corrupt the next line.

**Alternative.** Testing that the file opens shows nothing about a full disk or a crash.

**Cost.** Two lines and two syncs for each audited request. A node whose audit log has no space refuses operations and backfills, but not live events or reports.

**Test.** `AuditFailureTest`.
