# Freed native memory stayed resident

**Found by** the history check: one central node with a heap of 1 GB had 3.2 GB resident.

**Cause.** The heap and direct memory are each limited to the heap's size, so that node could use 2 GB and the JVM's own few hundred MB. Beyond that, glibc keeps freed memory.
After 2.4 million distinct URLs with heaps of 512 MB, it held 263 to 293 MB on each replica, which no limit covers. Direct memory stayed below 420 MB. The 3.2 GB was not reproduced,
so this is only its likely cause.

**Fix.** `-XX:TrimNativeHeapInterval` returns freed memory every 10 s. In the same run, 1 to 2 MB remained. The peak under load stayed the same, at about 1,050 MB.

**Cost.** Not measured. A trim locks the allocator's arenas in turn.

**Test.** None in CI, because the amount depends on the C library and on timing. To repeat it, compare `RssAnon` before and after `jcmd PID System.trim_native_heap`.
