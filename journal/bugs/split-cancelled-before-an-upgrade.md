# A split reused the ids of one that 0.2.0 had cancelled

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Cancel a split on 0.2.0, upgrade, raise the raw floor, and split again. The split accepted the cancelled children's backups and disks. Complete reports had 510 or 1,490 events for 1,000, and statements billed them.

**Cause.** The [checks for repeated splits](split-on-cancelled-disks.md) rely on `cancelled_shards`, which 0.2.0 does not set.

**Fix.** `split-shard` first adds the ids that it would reuse to that setting. It finds them in the operator's directory, where `config/NODE/` of a removed node keeps the last topology that listed it.

**Open.** No record remains if those directories were deleted, or if 0.2.0 also started the second split.

**Rejected.** Refusing every joining `data_dir` without a shard id would stop the valid children of a split that runs during an upgrade, and would not cover backups.

**Cost.** One more topology version, once.

**Tests.** `RepeatedSplitTest.splitDoesNotReuseTheIdsOfOneThatAnEarlierReleaseCancelled`. The expected failure is `RangeMarkerTest.directoryOfAnUnrecordedCancelledSplitIsRefused`.
