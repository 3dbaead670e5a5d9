# Flushes and cubes in a replay

**Problem.** A replica with a heap of 6 GB folded at most about 1.2M events a second. Its memtable filled before the single flush task had written and synced the previous one.
Segments that span hours had no cube until their merge, so reports read their raw rows. A fold step could also take eight cores from reports.

**Decision.**

- Once folds have waited for a flush, flushes use one task per four cores, up to four. This ends when one task would keep up, and applies only to rows that need a merge anyway.
- Large segments that span hours get provisional cubes, and their merge builds the first full cube in the same job.
- A fold step uses at most a third of the cores.

**No gain is shown.** At 1.5M events a second, with all six nodes on one machine of 32 cores, the replicas' lag reached 20.5 s before and 23.3 s after, in single runs.
In the second, the shared disk was saturated at about 450 MB/s, and a quarter of the CPU time was stolen. The single task may therefore never have been the limit.
The first version divided larger flushes too. That adds a merge, and so more writes when the disk is slowest, and was withdrawn. Separate disks were not measured.
