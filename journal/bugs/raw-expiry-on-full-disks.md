# An expiry of only raw rows freed nothing on full central disks

**Found by** reading, during the fix of the [expiry of rollups](expiry-on-full-disks.md).

**Symptom.** The stores keep their size until other space is freed.

**Cause.** A day's long-term rollups are written before its rows are deleted. The raw floor also became durable only with a flush, which fails on a full disk.

**Fix.**

- After a failed flush, the store commits the raw floor up to the first day with unflushed rows. Beyond that day, their replay after a crash would miss the rollups.
- Expiry precedes other compaction, and its rollups may take half of the node's reserve. Each deletion refills the reserve.
- After a failed expiry, the cubes of the expired days are deleted first. The rollups are computed from the rows, and this space grows with the data, unlike the reserve.
- With less free space than the day's files, a job expires one segment, within the [store's reserve](purge-on-full-disks.md). A later job that has the space merges those rollups with the rest.
- A flush may borrow the reserves if its rows keep the raw floor from rising, once the earlier days have expired.

On full real disks with unflushed rows of that day, 41 MB of segments became 21 MB of rollups, and all replicas were ready again.

**Open.** Nothing is freed if the oldest day has unflushed rows and their flush exceeds the reserves, or on a disk that filled before it had a reserve.
Rollups that are larger than their rows cannot free space.

**Cost.** Each deletion of store files reads the size of the reserve. Reports on an expired day without a cube scan its rows until the rollups exist. A day that expires by segments can keep several rollup files, which repeat some sums. None of this was measured.

**Tests.** `FullDiskTest`. `expiryOfOnlyRawRowsNeedsNeitherReserveNorCubes` and `expiryOfOnlyRawRowsNeedsNoSpaceForALargeFlush` are expected to fail.
