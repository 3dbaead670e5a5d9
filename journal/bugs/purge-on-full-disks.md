# A purge freed nothing on full central disks

**Found by** reading; the manual admitted it.

**Cause.** A purge became durable only with a flush, which fails on a full disk. Its job then rewrote a whole partition, with its cube, before it deleted anything.

**Fix.**

- After a failed flush, the store commits the purge alone. Each memtable remembers which purges preceded its rows, so its segments are purged later.
- Without twice the affected files' size free, a job rewrites one segment. The partition loses its cube and its seal, which compaction restores once there is space.
- `store/reserve` is as large as the largest segment. Purges and expiries borrow from it, and then from the node's reserve. Other writers refill both before they write; otherwise a waiting flush could take each step's gain.
- These jobs precede other compaction. After a failure they run one at a time, and other days come first.

**Open.** A disk that filled before the reserve existed, as under an earlier release, may have no room for one segment. Segments are immutable and checksummed, so a crash during a rewrite in place would corrupt them.
A dictionary or an expired day's rollups that exceed the reserves, and archived segments, are rewritten only once there is space.

**Cost.** One segment's size on each central disk. Reports scan rows until the cubes are rebuilt; that was not measured.

**Tests.** In `FullDiskTest`: `purgeFreesSpaceForAFlushThatFails` and `purgeRemovesDictionaryValuesFromAFullDisk`. `purgeNeedsNoReserve` and `ArchiveTest.purgeOfArchivedDaysNeedsNoFreeSpace` are expected to fail.
