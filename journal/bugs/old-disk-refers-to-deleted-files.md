# An old disk kept references to deleted archive files

**Found by** the design review in [storage-ownership.md](../storage-ownership.md). A test reproduced it: a replica restarted on an image from before a purge, whose archived files the cleanup had deleted.
It kept those references, could neither read nor purge the day, and would have passed them to any peer that was rebuilt from it.

**Cause.** A stub with intact bytes counted as an intact file. A failed read of the archive started no repair, since all replicas usually share the object.

**Fix.** `StaleReferenceMonitor` looks each archived file of a replica up once in the archive's listing: at the start, and within 10 s of a new reference. If one is missing, and a ready peer has that
day without a missing file, the day is reported as damaged, and the usual repair copies it. Marking a day on the missing file alone was rejected: an unmounted share would
then have damaged every archived day on every replica.

**Cost.** One listing after each start and each newly archived file. While a file is missing on all replicas, each lists the archive every 10 s.

**Limit.** If both peers lose their disks before the check, no replica has the new stubs; a restore does.

**Test.** `StaleReferenceTest`.
