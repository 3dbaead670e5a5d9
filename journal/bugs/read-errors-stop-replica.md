# An unreadable mapped page halts the node (open)

**Found by** reading; two documents contradicted each other.

**Symptom.** The node halts. Its next start verifies every file, and then answers for the other days. Its peers answer meanwhile, and nothing is lost.

**Cause.** Java reports a fault in a mapping as an `InternalError` at an unspecified later point of the thread, and names neither file nor address.

**Why the node halts.** The error can surface after any `try` around the read has ended: between two updates of a memtable, or in a `finally` block that releases
a reference. No handler can tell which invariants then hold, and going on could flush a half-applied fold. Touching the page by a system call first leaves a race with its eviction.

**Not built.** The halt is an accepted limit, like that after a failed fsync: it is the crash of one replica, which a shard tolerates. Reading without mappings would remove the halt, so a fix exists. That costs a system call for each block, dictionary element and filter probe, and replaces the store's whole read path.

**Test.** `ThreadedStoreTest.unreadableMappedPageDamagesOnlyItsDay`, which is expected to fail.
