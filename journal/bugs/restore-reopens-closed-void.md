# A restore reopened a closed void

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** An automatic void closed, and a backfill of 100 matching events followed. After a restore the void was back, voided them and closed again, without an error.

**Cause.** Every request that changes an open void waits for a copy at `backup_url`. The closing has no request, and was copied only by the next backup.

**Fix.** `OpenVoids.closeVoid` uploads the removal first, and stores it on the nodes afterwards. An upload after the removal would leave the same gap whenever it fails,
because users already see the void as closed. A removal that was only uploaded must not hide a void that is recorded again, so a request raises the version by 2 and a closing by 1.
The closing also skips a void that has changed since the pass read it.

**Cost.** One upload per closing. While `backup_url` is unavailable, the void stays listed and voids matching backfills.

**Tests.** `ClosedVoidRecoveryTest`.
