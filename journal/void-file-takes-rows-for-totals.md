# `void-file` skipped the events of a publisher named Total

**Found by** an independent test of the clients, run by a model.

**Symptom.** With `publisher,event_id,void`, it voided 0 of 80 events, with warnings and the exit code 0.

**Cause.** Any row that started with such a label, and had no time or type, counted as a total. A row of a list needs neither.

**Fix.** A valid row with an id is an event. If that id is a number, it could be a count of rows, so the row is refused.

**Test.** `VoidListTest.distinguishesIdsFromHeadersAndTitles` and `refusesATotalLabelBeforeANumericId`.
