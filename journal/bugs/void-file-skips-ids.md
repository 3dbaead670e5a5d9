# `void-file` skipped ids without an error

**Found by** an independent test of the clients, run by a model.

**Symptom.** After `sort -u` had moved the header of a list, 6 of 80 ids were voided. Rows whose ignored cells were `Device` and `Publisher` were skipped too.

**Cause.** The rules for titles and further headers assumed that a record has four values and a time. A row of such a list needs only an id.

**Fix.** A row above the header with an id is refused. The first fix required all its cells, and a second test found lists that it still skipped, and a quoted further header after a byte order mark that it read as a row. An id with a space there is still taken for a title, with a warning, because vendors put titles there and nothing else tells them apart.
A valid row is a further header only if it names `event_id` and has a column name instead of its id.
A third test found that Excel's `sep=;` line was refused, and that a section without `void` was skipped beside one with it. The line is a title again, and that mix is refused. `Generated,2027-01-05` stays refused, because it can be an id and a reason.

**Test.** `VoidListTest.refusesAnIdAboveTheHeader` and `distinguishesIdsFromHeadersAndTitles`.
