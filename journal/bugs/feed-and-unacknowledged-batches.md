# The change feed missed a batch that disappeared

**Found by** an independent test of the core, run by a model.

**Symptom.** An unacknowledged batch on one site disk was mirrored, listed and fetched. The shard was killed before its flush, and that disk was lost. Reports lost the events, and the copy kept them.
A raw cursor from before the crash got a retryable 503 forever.

**Cause.** A cursor described only the rows that were saved before its cutoff. Even for those, an altered hour listed only the advertisers that still had rows.

**Fix.** A folded batch can disappear only when a central process ends. Each call asks all active replicas for a random id of their process. A cursor of version 2 holds the sum of the ids, and the sketch cells of the
hours that it listed. If the sum has changed, those hours are listed for all advertisers that the feed knows. Cursors keep version 1 while a node of 0.2.0 answers.
A raw cursor gets 410 once every replica of a shard lacks one of its batches, although each has a watermark from after its own start.

**Cost.** One small request per replica and call, and 1 s while one is silent. After a restart, the previous listing's hours are listed once more, for all advertisers; after a first cursor, all hours are. While a site is delayed, each listing repeats them.

| Rejected by reasoning | Why |
|---|---|
| A digest of the rows after the cutoff | Other sites add such rows all the time, and a refetch can read a batch that arrived after the listing. |
| Always list each listed hour again | The listings would never become empty. |
| Mirror only batches that two site nodes store | It would also end the further cases, but the last node of a group must be mirrored before the group is declared lost. |

Further cases needed [another fix](feed-and-batches-of-earlier-reads.md).

**Tests.** `ChangeFeedTest.listsAnUnacknowledgedEventThatHasDisappeared` and `listsAnAdvertiserWhoseOnlyRowHasDisappeared`; `RawEventServiceTest.cursorExpiresOnceNoReplicaCanRegainABatchOfTheFirstPage`.
