# A mistaken takeover could not be undone after a split

**Found by** reading.

**Symptom.** The second takeover configured the children's nodes, so the original disks could not start.

**Cause.** A takeover kept the shards of the newest topology.

**Fix.** `take-over --undo-split SHARD` puts the parent back, from the topology in its former nodes' configurations. The descendants count as cancelled, so their ids are not reused. The command refuses while one of their nodes answers, and unless the parent has a backup from a lineage before theirs.

**Rejected.** The command cannot decide this itself: a real loss of the children looks the same.

**Test.** `UndoneTakeoverTest.originalShardReturnsAfterASplit`.
