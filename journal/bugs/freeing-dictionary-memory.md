# Freeing a dictionary's memory

**Problem.** Outgrown buffers and converted generations waited for the collector. At the limit of direct memory the JDK then ran a full collection, and until then the page cache lacked that memory.

| Option | Verdict |
|---|---|
| Concurrent explicit collections | Shortens the pause, but keeps the garbage. |
| Free once all older snapshots are closed | An export would keep buffers for hours, and a flush reads without a snapshot. |
| `MADV_DONTNEED` | A late reader would silently get zeros. |
| **Close a shared arena, and let a late reader repeat its read** | The JVM refuses the read, so a mistake cannot give a wrong value. Mapped files already work this way. |

After a conversion, the old groups and columns forward to the file, which has the same codes. Buffers under 128 KiB and the overlays of exports are still left to the collector.

**Result.** With 2.4M distinct placements and heaps of 768 MiB, memory outside the heap peaked at 446 MiB instead of 849, and the three replicas had no full collection instead of two (one run each).

**Test.** `NativeMemoryTest`.
