# A group that was removed at feature level 1 could not be recovered

**Found by** the author of `recover-group`, who listed it in docs/topology.md.

**Cause.** A recovery needs the removed nodes in the topology. At level 1, site nodes of 0.1.0 must still read it, so it has no such field.

**Fix.** The directory of a removed node in the cluster directory keeps the last topology that listed it. Once the level is raised, `recover-group` reads the
nodes there, publishes them, and writes that version to their directories. A new record of removed nodes was the first idea, but groups that earlier releases removed would lack it.

**Limit.** Until that command, the nodes do not run, so no alert tells of their events. A group cannot be recovered if a later node has taken one of its names.

**Tests.** `FeatureLevelTest.recoversAGroupThatWasRemovedAtLevel1`; `ClusterDirectoryTest`.
