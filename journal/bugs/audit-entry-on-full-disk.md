# A full disk refused the commands that cure it

**Found by** an independent test of reports, run by a model.

**Symptom.** With the audit log and `data_dir` on one full file system, `topology set` and `retention expire` got `audit_log_unavailable`.

**Cause.** An operation needs its audit entry first, and entries did not use the [reserve](topology-on-full-disk.md).

**Fix.** Entries may take half of the reserve. The other half remains for the topology and the votes.

**Cost.** None while the disk has space. An audit log on another file system has no reserve.

**Test.** `AuditFailureTest.entryOnAFullDiskTakesSpaceFromTheReserve`.
