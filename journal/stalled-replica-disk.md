# One stalled disk hung requests on healthy nodes

**Found by** an independent test of the core, run by a model.

**Symptom.** With one replica's file system frozen, 4 of 12 exports and 6 of 12 asynchronous reports that were sent to its peers had no result after 70 s.
A statement stayed `not_reconciled`, and `status` showed no problem.

**Cause.** Only a failed write counted as a disk problem. The node answered probes and pings, so callers kept waiting for its flush, report run or reconciliation pass.

**Fix.** `LocalDisk` gives each writing system call a deadline. While one is overdue, the store reports a write error, so the node is not ready and
readers use unflushed rows. The node refuses report lookups, reconciliation requests and backups, whose callers already tolerate a missing node.

**Not chosen.** A timeout on the flush cannot distinguish a stalled disk from a busy CPU. Refusing all queries would stop reports if shared storage stalled.

**Cost.** A map entry during each write; not measured. A request can still wait 10 s. Stalled reads, and writes to mapped temporary files, are noticed only once another write stalls.

**Tests.** `SnapshotMemoryTest.backgroundReaderDoesNotWaitForAStalledFlush`, `AsyncReportServiceTest.reportRunsAgainAfterTheDiskOfItsNodeStalls`,
`RepairTest.replicaOnAStalledDiskIsNotReadyUntilWritesResume`, `StalledDiskTest`, `PendingWritesTest`.
