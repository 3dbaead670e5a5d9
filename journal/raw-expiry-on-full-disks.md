# An expiry of only raw rows freed nothing on full central disks

**Found by** reading, during the fix of the [expiry of rollups](expiry-on-full-disks.md).

**Symptom.** The stores keep their size until other space is freed.

**Cause.** A day's long-term rollups are written before its rows are deleted. The raw floor also became durable only with a flush, which fails on a full disk.

**Fix.**

- After a failed flush, the store commits the raw floor up to the first day with unflushed rows. Beyond that day, their replay after a crash would miss the rollups.
- Expiry precedes other compaction, and its rollups may take half of the node's reserve. Each deletion refills the reserve.
- After a failed expiry, the cubes of the expired days are deleted first. The rollups are computed from the rows, and this space grows with the data, unlike the reserve.

**Open.** Nothing is freed if one day's rollups exceed the reserve's share and the cubes together, or if pending flushes take the cubes' space first.
Days from the first one with unflushed rows stay too. Expiring one segment at a time would bound the space, but was not built.

**Cost.** Each deletion of store files reads the size of the reserve. Reports on an expired day without a cube scan its rows until the rollups exist. Neither was measured.

**Tests.** In `FullDiskTest`: `expiryOfOnlyRawRowsBorrowsTheReserve`, `expiryOfOnlyRawRowsUsesTheSpaceOfTheirCubes` and `failedFlushCommitsTheRawFloorOnlyUpToTheDayOfItsRows`.
`expiryOfOnlyRawRowsNeedsNeitherReserveNorCubes` is expected to fail.
