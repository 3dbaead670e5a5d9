# One slow central clock blocks `topology add-site`

**Found by** an independent test of wrong clocks, run by a model.

**Symptom.** While one central clock was 10 minutes slow, the command stayed at "Waiting for the first watermark of group b", and the new site answered 503 `group_inactive`. Only availability is affected.

**Cause**, by reading. `AddGroup.includeInWatermarks` waits for a watermark on every ready replica, and the slow one discards it as being in the future.

**Open.** No fix has been attempted yet. The suggested one does not wait for a replica whose clock is slow, if the other replicas of its shard have the watermark.

**Test.** `AddGroupTest.oneSlowCentralClockDoesNotBlockAnAddition` is expected to fail. It plans the step for a constructed observation, in which one ready replica has no watermark.
