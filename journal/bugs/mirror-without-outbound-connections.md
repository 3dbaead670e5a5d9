# A mirror that could not call its peers stopped all releases

**Found by** an independent test of the core, run by a model.

**Symptom.** A firewall dropped the connections that the mirror opened to other central nodes. The site answered `max_outage_exceeded`, although the replicas had its batches.

**Cause.** Only a mirror with readers released batches, and replicas judged a mirror only by its access to the site.

**Fix.** The mirror tells its readers when its calls to two replicas of a shard fail. They then probe the next candidates and ask them to release, by the unchanged rule.

**Not chosen.** A takeover would fetch batches again, and would also be triggered by a shard that is down.

**Cost.** Two more nodes poll the site meanwhile. The messages have new properties, which 0.2.0 ignores.

**Test.** `MirroringTest.otherCandidatesReleaseWhileTheMirrorCannotCallItsPeers`.
