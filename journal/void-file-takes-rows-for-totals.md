# `void-file` skipped the events of a publisher named Total

**Found by** an independent test of the clients, run by a model.

**Symptom.** With `publisher,event_id,void`, it voided 0 of 80 events, with warnings and the exit code 0.

**Cause.** Any row that started with such a label, and had no time or type, counted as a total. A row of a list needs neither.

**Failed attempt.** A valid row with an id was read as an event, and refused if that id was a number. An independent test, run by a model, found that `load` with defaults then saved `Total,--,20` as an event without a warning, and that lists with real totals were refused. That was worse, so the change was undone.

**Tests.** `VoidListTest.readsAnIdAfterTheValueTotal` is expected to fail. `CsvInputTest.totalRowThatDefaultsCompleteIsNoEvent` guards against the regression.
