# One slow central clock blocks `topology add-site`

**Found by** an independent test of wrong clocks, run by a model.

**Symptom.** While one central clock was 10 minutes slow, the command stayed at "Waiting for the first watermark of group b", and the new site answered 503 `group_inactive`. Only availability is affected.

**Cause**, by reading. `AddGroup.includeInWatermarks` waits for a watermark on every ready replica, and the slow one discards it as being in the future.

**Fix.** The command does not wait for a replica whose watermark of an existing group is missing, or over `max_lag` before a peer's watermark of the new group. That replica's answers are `partial` already.

**Cost.** While another site is cut off, the command waits for only one replica of each shard. The others can briefly answer with a null watermark for the new site.

**Test.** `AddGroupTest`.
