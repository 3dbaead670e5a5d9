# Flushes and cubes in a replay

**Problem.** A replica with a heap of 6 GB folded at most about 1.2M events a second. Its memtable filled before the single flush task had written and synced the previous one.
Segments that span hours had no cube until their merge, so reports read their raw rows. A fold step could also take eight cores from reports.

**Decision.**

- Large segments that span hours get provisional cubes, and their merge builds the first full cube in the same job.
- A fold step uses at most a third of the cores.

**Divided flushes were tried and removed** ([patch](../options/divided-flushes.patch)). Once folds had waited for a flush, flushes used one task per four cores, up to four, for rows that needed a merge anyway.
On a quiet machine with heaps of 6 GB, 24 s at 1.5M events a second ended with a lag of 2.1 s with them and 3.0 s without, at 550 and 543 MB/s of writes and 889 and 882 CPU seconds (one run each). So one task keeps up at the peak rate. Heaps above 7 GB never divided a flush.

**An earlier measurement showed no gain either.** At 1.5M events a second, with all six nodes on one machine of 32 cores, the replicas' lag reached 20.5 s before and 23.3 s after, in single runs.
In the second, the shared disk was saturated at about 450 MB/s, and a quarter of the CPU time was stolen. The single task may therefore never have been the limit.
The first version divided larger flushes too. That adds a merge, and so more writes when the disk is slowest, and was withdrawn. Separate disks were not measured.
