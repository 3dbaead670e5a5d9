# Merging many bodies of one identity was quadratic

**Found by** reading; the manual admitted it.

**Symptom.** Subtracting 300,000 retractions from the bodies of one identity did not end within 20 s.

**Cause.** `RowDifference` compared each row of a sort key with each of its retractions.

**Fix.** It matches them in a hash table.

**Cost.** A few small objects for each retraction in a merge. Not benchmarked.

**Test.** `RowDifferenceTest`.
