# A mirror with a slow clock made every answer partial

**Found by** an independent test of the core, run by a model.

**Symptom.** With the mirror's clock 1 h slow, all replicas answered `partial`, and no node took over.

**Cause.** A checkpoint's time is the minimum of three clocks, and the selection of a mirror ignored its clock.

**Fix.** A candidate reports when its clock is over 5 s behind both site clocks of its checkpoint. Among candidates with equal connectivity, replicas prefer the others.
The minimum stays, because it protects against fast clocks.
The slow node's own replica still has no current watermark, so a coordinator no longer repeats a slow call on a replica that is over `max_lag` behind.

**Open.** If both other replicas miss a probe, the stale replica answers, with `partial`. On a saturated machine, 5 of the first 12 requests after a start
were `partial`, probably for this reason. No fix was built: waiting longer would delay the failover from dead replicas.
`CoordinatorTest.shortPauseOfTheCurrentReplicasCausesNoPartialAnswer` is an expected failure.

**Cost.** While a whole site is fast, or all candidates are slow, three nodes poll that site instead of one.

**Tests.** `MirroringTest.replicasLeaveAMirrorWhileItsClockIsSlow`, `CoordinatorTest.slowCallIsNotRepeatedOnAStaleReplica`.
