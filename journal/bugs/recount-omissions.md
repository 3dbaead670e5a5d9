# Reconciliation skipped the bounds of cubes, and open days

**Found by** reading; the manual admitted it.

**Symptom.** A cube with right sums and wrong node bounds passed, although filters skip its rows. A replica with right digests and wrong rows passed every scheduled run until its day closed.

**Cause.** Only sealing checked the structure of cubes. Scheduled runs postponed open days, to recount each day once.

**Fix.** A recount runs the same check of bounds, code order and section properties, and rebuilds a cube that fails it. Scheduled runs recount the changed hours and new cubes of open days too.

**Cost.** Not benchmarked. Late events change most open hours, so each run rereads up to three days. At the measured 155 ns per row, a production shard's 7.5 billion rows take a low-priority thread 20 minutes.

**Tests.** `ReconciliationTest.rebuildsACubeWithWrongNodeBounds`, `RecountScheduleTest`.
