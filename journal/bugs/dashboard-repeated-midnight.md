# The dashboard started a day one hour late

**Found by** an independent test of the dashboard in a browser, run by a model.

**Symptom.** In Atlantic/Azores, viewed in winter, 25 October 2026 showed 96 clicks for 100, and the day before 100 for 96. In Australia/Lord_Howe and Pacific/Chatham,
the hour of a clock change opened other events than its row counted.

**Cause.** Luxon resolves a repeated midnight by the current offset, and the dashboard then sent that instant instead of the date. Its hours did not end at a change of the offset, as the server's do.

**Fix.** `getDayStart` takes the earliest instant of a midnight, and every day's bound uses it. An hour ends at the next full hour or change of the offset.

**Test.** `ranges.spec.ts`.
