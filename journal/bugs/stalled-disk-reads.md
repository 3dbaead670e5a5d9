# A node whose reads hung counted as healthy

**Found by** reading; the journal admitted it.

**Cause.** `LocalDisk` [timed only writes](stalled-replica-disk.md).

**Fix.** It also times each read, and each opening of a file for reading.

**Cost.** A map entry during each read; not measured. A page fault in a mapped file is no system call, so it is noticed only once a read or write stalls too.

**Test.** `LocalDiskTest.blockedReadCountsAsADelay`.
