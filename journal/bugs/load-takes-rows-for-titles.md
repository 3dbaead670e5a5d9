# `load` skipped rows above the header

**Found by** an independent test of the clients, run by a model.

**Symptom.** After `sort -u` had moved the header of a file with three columns, `load --default` saved 4 of 80 events, and exited with 0.

**Cause.** A row with fewer than four values counted as a title, although defaults supplied the other required fields.

**Fix.** A row above the header that defaults would complete is rejected, like any other event there.

**Test.** `CsvInputTest.rowThatDefaultsCompleteIsNoTitle`.
