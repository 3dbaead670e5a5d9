# A day with very many tuples was never sealed

**Found by** reading; the manual admitted it.

**Symptom.** A day stayed unsealed, and so unarchived, if merging its dictionaries would take over 6% of the heap. Release 0.2.0 allowed 50%.

**Cause.** The merge kept 12 bytes of arrays for each tuple of the day's generations, and 24 for each distinct one.

**Fix.** The arrays of merges, conversions and cube builds come from a `SpillArena`. Beyond its share of the heap, it maps temporary files, which are written in full first, so that a full
disk is an `IOException`. Verification reads in batches. The heap still holds a few bits per tuple, and the format allows 2^30 tuples in a group.

**Not built.** A larger share only moves the failure to the cube's build, which takes about 50 bytes per tuple.

**Cost.** Temporary disk space for what exceeds the share. With heaps of 256 MB, real nodes refused a day of 2 million tuples before, and now built it in 15 s. The speed of other seals was not compared.

**Tests.** `ImmutableDictionaryTest.mergesDictionariesThatExceedTheirPartOfTheHeap` and `spilledMergeWritesTheSameBytes`; `CubeTest.spilledLevelCodesGiveTheSameFiles`; `SpillArenaTest`.
