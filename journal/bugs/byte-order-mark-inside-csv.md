# A byte order mark became part of an id

**Found by** an independent test of the clients, run by a model.

**Symptom.** Four concatenated CSV files without headers, each with a byte order mark, repeated 100 stored events. The count rose to 103.

**Cause.** Only the mark at the start of the text was removed.

**Fix.** Such a row is rejected with its cause. Removing the mark instead would count the row twice where 0.2.0 has loaded the same file. Corrections still accept it, so that those events can be voided.

**Test.** `CsvInputTest.rejectsAByteOrderMarkBetweenPartsWithoutAHeader`.
