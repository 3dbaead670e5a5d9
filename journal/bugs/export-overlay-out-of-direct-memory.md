# An export of a day with several generations ran out of direct memory

**Found by** an independent test of the core, run by a model.

**Symptom.** With a 512 MB heap and 700,000 distinct publishers of 930 bytes in one advertiser's unsealed day, `reconcile --full` stopped all three replicas, and raw exports failed.

**Cause.** An export interns the tuples of other generations in an overlay dictionary. Its size was checked only between advertisers' days.

**Fix.** `RunMerger` recodes a row when it transfers it, so its buffered blocks do not refer to the overlay. Before each block, `ViewExport` replaces an overlay that exceeds 0.75% of the heap size, or 64 MiB.
Shorter time windows were rejected by reasoning: one millisecond can have any number of rows.

**Cost.** Repeated tuples are interned again after each replacement. Not measured.

**Tests.** `DirectMemoryTest.exportsOneMillisecondThatSpansManyGenerations`; `RowDifferenceTest.recodesPendingRowsWhenTheDictionaryChanges`.
