# CSV readers dropped a row with one null

**Found by** an independent test of reports, run by a model.

**Symptom.** A CSV report whose only column was a null ratio had an empty line, which pandas and Python's `DictReader` skip.

**Cause.** A null is an empty field.

**Fix.** A null that is alone in its row is written as `""`.

**Test.** `RowWriterTest.csvRowOfOneNullIsNotAnEmptyLine`.
