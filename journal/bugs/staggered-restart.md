# The largest disk waited after a staggered restart

**Found by** an independent review of changed tests, run by a model.

**Symptom.** If two replicas of a shard started a moment before the one with the most batches, that one waited for their batches. The first answers then had older watermarks than it could give.

**Cause.** A replica stopped reporting what it had found on its disk at its first answer. A later one took it for a peer that had run throughout.

**Fix.** A replica whose reachable peers had all restarted too goes on reporting it until it is ready, for at most 10 s.

There must be such a limit. A disk that returns a day later was the largest at the restart, but lacks that day, and must catch up like any other.

**Cost.** Within those 10 s, the largest disk answers without the batches that a peer has folded since the restart. Its watermarks say so.

**Tests.** `RepairTest.largestDiskAnswersAtOnceAfterAStaggeredRestart` and `largestDiskMustCatchUpOnceItsPeersHaveAnsweredForLong`.
