# A statement billed an event that an open void selects

**Found by** an independent test of reports, run by a model.

**Symptom.** During a backfill, an event that arrived while a statement was being created was billed, although an open void selected it.

**Cause.** While a period [keeps changing](statement-during-backfill.md), each query reads a newer snapshot. The voids were checked before and after the amounts.
The event arrived after the first check, and the cluster voided it before the second.

**Fix.** Each such query counts the voids' events on its own snapshots, which replaces the second check.

**Cost.** One count for each query and each open void that overlaps it, only while the period is changing. It was not measured.

**Test.** `ChangingPeriodTest.queryRefusesAnEventThatArrivesAfterTheCheckOfItsOpenVoid`.
