# `recover-site` skips the audit of batches that were retired before (open)

**Found by** an independent test of the operator's tools, run by a model. No fix has been tried, and no test shows it yet.

**Symptom.** Take over, retire a site, undo the takeover, and recover the site. Statements get 409 `unaudited_ranges` until a request has `accept_unaudited`. Reports stay exact.

**Cause.** `AuditWait` leaves out the batches that the topology already lists as retired, although the original disks lack that audit's result.
