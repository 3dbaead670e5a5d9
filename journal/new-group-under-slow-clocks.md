# A site that was added under slow clocks changed closed periods

**Found by** an independent test of the [fix for clocks that are set back](all-clocks-set-back.md), run by a model.

**Symptom.** A site that was added while all clocks were 6 h slow accepted live events of closed periods.

**Cause.** New nodes have no watermark bound, and the slow replicas had discarded the watermarks that would give them one.

**Fix.** If two site nodes' bounds are over a minute ahead of the central clock, the command first publishes that time as `max_lateness_initial_bound`. A node without a stored bound starts from it.

**Cost.** One more topology version in that case.

**Limit.** Two existing site nodes must be reachable, at feature level 2; nothing else holds the time.

**Tests.** `CentralTimeTest.groupThatStartsEmptyWhileAllClocksAreSlowChangesNoClosedPeriod`, `LatenessFenceTest.additionUnderSlowClocksFirstRecordsTheBound`.
