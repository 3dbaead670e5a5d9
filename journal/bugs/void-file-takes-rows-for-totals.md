# `void-file` skipped the events of a publisher named Total

**Found by** an independent test of the clients, run by a model.

**Symptom.** With `publisher,event_id,void`, it voided 0 of 80 events, with warnings and the exit code 0.

**Cause.** Any row that started with such a label, and had no time or type, counted as a total. A row of a list needs neither.

**Failed attempt.** A valid row with an id was read as an event, and refused if that id was a number. `load` with defaults then saved `Total,--,20` as an event without a warning, so the change was undone.

**Fix.** Nothing tells `Total,a` from `Total,--`, so neither reading is chosen. Such a row is rejected with `ambiguous_total` if it could be an event: in a list if it has an id, and in a load if defaults complete it.
It is still skipped if it has no id, or if its label is in a column of numbers, times or types.

**Cost.** A list whose total has a label or a count in the column of ids needs that row removed.

**Tests.** `VoidListTest.refusesARowThatMayBeATotalOrAnEvent` and `readsAListWhoseLabelIsUnambiguous`; `CsvInputTest.totalRowThatDefaultsCompleteIsNoEvent`.
