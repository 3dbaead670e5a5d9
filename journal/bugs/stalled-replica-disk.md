# One stalled disk hung requests on healthy nodes

**Found by** an independent test of the core, run by a model.

**Symptom.** With one replica's file system frozen, 4 of 12 exports and 6 of 12 asynchronous reports that were sent to its peers had no result after 70 s.
A statement stayed `not_reconciled`, and `status` showed no problem.

**Cause.** Only a failed write counted as a disk problem. The node answered probes and pings, so callers kept waiting for its flush, report run or reconciliation pass.

**Fix.** `LocalDisk` times each writing system call. Once one has taken 1 s, the delay counts as load, so coordinators prefer the peers.
After 10 s, the store reports a write error, so the node is not ready and
readers use unflushed rows. The node refuses report lookups, reconciliation requests and backups, whose callers already tolerate a missing node.

**Failed attempt.** With only the 10 s limit, the first exports held their nodes' export slots while they waited, and 4 of 6 got 429.

**Not chosen.** A timeout on the flush cannot distinguish a stalled disk from a busy CPU. Refusing all queries would stop reports if shared storage stalled.

**Cost.** A map entry during each write; not measured. A request that causes the first stalled write still waits 10 s. [Reads](stalled-disk-reads.md) are timed too; accesses to mapped files are not.

**Tests.** `SnapshotMemoryTest.backgroundReaderDoesNotWaitForAStalledFlush`, `AsyncReportServiceTest.reportRunsAgainAfterTheDiskOfItsNodeStalls`,
`RepairTest.replicaOnAStalledDiskIsNotReadyUntilWritesResume`, `AsyncReportServiceTest.runAvoidsReplicasWithDelayedWrites`, `StalledDiskTest`, `PendingWritesTest`.
