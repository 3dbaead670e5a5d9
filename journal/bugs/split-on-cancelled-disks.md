# A repeated split counted expired days twice

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Cancel a split, raise the raw floor, and split again without emptying the second child's `data_dir`. Complete reports had 1,490 events for 1,000, and a statement billed the excess.

**Cause.** A directory was tied only to its hash range. The old one had been divided at the earlier floor, so it rolled up its half of days that the first child inherited whole.

**Fix.** The new file `shard-id` ties it to the shard, and a node refuses another shard's directory. A joining child also refuses a directory of an earlier release, which has no id, if the cluster has a raw floor and a cancelled split.

**Cost.** After an upgrade during such a split, the children must be emptied and copy their parent again.

**Test.** `RangeMarkerTest`.
