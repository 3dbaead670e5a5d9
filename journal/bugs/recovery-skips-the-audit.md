# `recover-site` skipped the audit of batches that were retired before

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Take over, retire a site, undo the takeover, and recover the site. Statements get 409 `unaudited_ranges` until a request has `accept_unaudited`. Reports stay exact.

**Cause.** `AuditWait` left out the batches that the topology already listed as retired, although the original disks lacked that audit's result. If those disks held every batch, the recovery did not start at all. And only a full audit read batches again that an earlier one had recorded as deleted.

**Fix.** A recovery starts, and waits, while the group's running nodes store a retired batch that no audit has read. Every audit includes a recovering group's batches that are recorded as deleted. `GET /v1/reconciliation` lists those as `deleted_coverage`.

**Cost.** Each recovery of a group with stored, retired batches ends with a backup.

**Test.** `UndoneTakeoverTest.recoveryAuditsTheRetiredBatches`.
