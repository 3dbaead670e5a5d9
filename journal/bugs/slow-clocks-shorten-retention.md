# The correction of slow clocks deleted retained batches

**Found by** an independent test of the core, run by a model. Reproduced on 0.2.0 with three site clocks 30 h slow: their correction deleted a batch that had been released seconds before.

**Cause.** A release was dated by the wall clocks, so a step forward counted as elapsed time.

**Fix.** Retention uses the monotonic clock. A start cannot tell downtime from a correction, so it shifts the stored times until the last release is now. The file's format is unchanged.

**Failed attempt.** The first version kept each window's planned end, and derived its start from the present `log_retention`. An independent test of the core, run by a model,
lowered that setting: a restart then deleted batches early, and without one the new value applied only after a 24th of the old. A window now ends at its last release.

**Cost.** A restart extends retention by the time since the last release.

**Test.** `WrongClockTest.correctionOfSlowClocksDoesNotShortenRetention`; `ReleaseStateTest`.
