# A node on a full disk could not follow a topology change

**Found by** an independent test of the core, run by a model.

**Symptom.** With full disks, no change got its votes. A full node that missed a change exchanged no further message, so it stopped folding and answering.

**Cause.** A node stores a new topology before it reads any message that carries it, and stores each vote. Both need a new file. Yet a split, which cures a full disk, is such a change.
Once its topology could be stored, a split still hung, because the children's copy waited for the parent's flush.

**Fix.** Each node keeps a file `reserve`. A write of the topology or of a vote that finds the disk full shortens it and tries again, in steps, because other writers compete for the space.
What is left is reserved again. A store that cannot flush serves its flushed files to a whole copy, which folds the rest from the sites.
Using the topology without storing it was rejected: after a restart, the node would return to a version that it had confirmed leaving.

**Cost.** 16 MiB on each node. A node whose disk is already full at its first start of this release has no reserve.

**Tests.** `TopologyServiceTest.publishesVersionsWhileEveryDiskIsFull`, `TopologyChangeTest.splitsAShardWhoseDisksAreFull`.
