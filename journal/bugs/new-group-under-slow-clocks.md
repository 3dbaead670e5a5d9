# A site that was added under slow clocks changed closed periods

**Found by** an independent test of the [fix for clocks that are set back](all-clocks-set-back.md), run by a model.

**Symptom.** A site that was added while all clocks were 6 h slow accepted live events of closed periods.

**Cause.** New nodes have no watermark bound, and the slow replicas had discarded the watermarks that would give them one.

**Fix.** If two site nodes' bounds are over a minute ahead of the central clock, the command first publishes that time as `max_lateness_initial_bound`. A node without a stored bound starts from it.
If no other site is reachable at first, the new nodes start without that time. The command waits for two nodes of an established group before it enables writes, and publishes the time then. Running nodes apply it until their group is active.

**Cost.** One more topology version in that case.

**Limit.** This needs feature level 2, and two reachable site nodes that hold the time. A group also misses a late time if all three nodes are stopped when it is published, and are then configured with the final topology. Such nodes cannot be distinguished from established ones, which must not return to a recorded time of clocks that were fast.

**Tests.** `CentralTimeTest.groupThatStartsEmptyWhileAllClocksAreSlowChangesNoClosedPeriod` and `newGroupAppliesAnInitialBoundThatIsPublishedAfterItsStart`, `LatenessFenceTest.additionUnderSlowClocksFirstRecordsTheBound`. The variant with a stopped group is expected to fail.
