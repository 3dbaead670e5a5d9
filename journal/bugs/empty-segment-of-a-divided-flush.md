# A flush that was divided at a cutoff wrote an empty segment

**Symptom.** Seed 9 of `bin/simulate --open-days` found an event twice in a replica's export, although its files had it once. No release had the defect.

**Cause.** A flush had begun to divide all rows by their times of saving. When an earlier copy replaced a void, the void and its retraction were alone in the later part, and cancelled.
The empty segment had no times, so its day was the last possible one, and the export's next day overflowed to the first.

**Fix.** Only live rows are divided. A retraction stays with the row that replaces it, so neither a flush nor a merge can be empty.
`aFlushWritesNoEmptySegmentForARowThatAnEarlierCopyReplaces` covers that case.
