# Flushes and cubes in a replay

**Problem.** A replica with a small heap folded at most about 1.2M events a second. Its memtable filled before the single flush task had written and synced the previous one.
Segments that span hours had no cube until their merge, so reports read their raw rows. A fold step could also take eight cores from reports.

**Decision.**

- Once folds have waited for a flush, flushes use one task per four cores, up to four. The smaller segments need a merge, so this ends when one task would keep up.
- Large segments that span hours get provisional cubes, and their merge builds the first full cube in the same job.
- A fold step uses at most a third of the cores.

**Not measured:** the gain in throughput and report latency, which needs a quiet machine with many cores. `CompactionTest` checks the jobs that are selected.
