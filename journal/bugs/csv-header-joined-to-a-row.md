# Rows below a joined header were saved under the wrong columns

**Found by** an independent test of the clients, run by a model.

**Symptom.** Two files were concatenated, and the first had no final line break. The revenue of the second was saved as cost.

**Cause.** The joined line was rejected for its length, and reading continued with the first header.

**Fix.** If the extra cells name `event_id` or `event_time`, and differ from the current header, all rows up to the next header are rejected.

**Cost.** Those rows are also rejected if the headers differ only in case, or if a row's extra value equals such a name. The file has an error in either case.

**Test.** `CsvInputTest.rejectsTheRowsBelowADifferentHeaderThatIsJoinedToARow`.
