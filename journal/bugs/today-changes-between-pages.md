# A void that ran across midnight voided another day

**Found by** an independent test of the clients, run by a model.

**Symptom.** `correct void --from today-5d --to today-4d --require-closed` voided 5,000 of that day's 40,000 events and all 40,000 of the next day, with exit code 0.
`raw events` mixed two days in the same way.

**Cause.** Each raw page resolved `today` again. Only an open void fixed its bounds first.

**Fix.** A cursor carries the time of the first page, which serves every client, not only the commands. `void-repeats` and `void-file --from` send several
listings, so they resolve their bounds once, by a report.

**Cost.** 14 characters in a cursor, and one report in `void-repeats`.

**Test.** `RawEventServiceTest.todayKeepsItsMeaningAfterMidnight`. `CorrectionIT.voidFileKeepsItsRangeAcrossMidnight` and `voidRepeatsKeepsItsRangeAcrossMidnight`.
