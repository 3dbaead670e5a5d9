# A mirror with a slow clock made every answer partial

**Found by** an independent test of the core, run by a model.

**Symptom.** With the mirror's clock 1 h slow, all replicas answered `partial`, and no node took over.

**Cause.** A checkpoint's time is the minimum of three clocks, and the selection of a mirror ignored its clock.

**Fix.** A candidate reports when its clock is over 5 s behind both site clocks of its checkpoint. Among candidates with equal connectivity, replicas prefer the others.
The minimum stays, because it protects against fast clocks.
The slow node's own replica still has no current watermark, so a coordinator no longer repeats a slow call on a replica that is over `max_lag` behind.

The stale replica still answered if both others missed a probe, or had not answered their first one. A coordinator now waits for them for up to 2 s, or a quarter of the query's timeout.

**Cost.** While a whole site is fast, or all candidates are slow, three nodes poll that site instead of one.
If no responsive replica is current, as during a cut, queries can wait during the first 2 s of another replica's silence.

**Tests.** `MirroringTest.replicasLeaveAMirrorWhileItsClockIsSlow`, `CoordinatorTest.slowCallIsNotRepeatedOnAStaleReplica` and `shortPauseOfTheCurrentReplicasCausesNoPartialAnswer`.
