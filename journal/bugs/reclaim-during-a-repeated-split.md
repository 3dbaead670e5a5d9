# A slow `reclaim` deleted the chunks of a later split's backups

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Cancel a split, start `reclaim`, and split again before it ends. The new children's only backups could not be restored.

**Cause.** Chunks are stored under their author's name, and the second split reused the cancelled nodes' names.

**Fix.** New central nodes are numbered above three times the next shard id, which counts cancelled shards. Reading the topology again before the deletion would only have shortened the race.

**Test.** `RepeatedSplitTest`.
