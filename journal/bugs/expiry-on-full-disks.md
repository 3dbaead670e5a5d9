# An expiry frees nothing on full central disks

**Found by** an independent test of full disks, run by a model.

**Symptom.** With all three disks full, `retention expire` exits with 0. The stores keep their size, and the nodes are not ready until other space is freed; the expiry then completes.

**Cause.** The topology can use the node's reserve, but the store's manifest and the record of the expiry cannot.
The floors also became durable only with a flush, whose segments can be far larger than any reserve.

**Fix.** The manifest and the record may use the reserve. After a failed flush, the store commits the rollup floor alone, and compaction starts with the days before it.
An expiry of [only raw rows](raw-expiry-on-full-disks.md) needs more.

**Cost.** None while the disk has space.

**Test.** `FullDiskTest.expiryFreesSpaceForAFlushThatFails`.
