# Asynchronous reports failed with 12 GB free

**Found by** tests on a machine whose disk of 252 GB was mostly used by other programs.

**Cause.** Reports left 5% of the disk to the store, however small the store was.

**Fix.** They leave the store's size plus 2 GiB if that is less.

**Cost.** None on a disk that the store fills, where the reserve is unchanged.

**Test.** `AsyncReportServiceTest.smallStoreLeavesReportsTheLastGigabytesOfALargeDisk`.
