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
| Mirror only batches that two site nodes store | It would also end the open cases, but the last node of a group must be mirrored before the group is declared lost. |

**Open.** The disappearance can still be missed if only a query read the batch, and no call did: when a first load read it in a day without other data, when its advertiser is unknown to the feed, or when the replica that
the next call read lacked it, and those that had it crashed only afterwards. `ChangeFeedTest.listsADayThatOnlyTheFirstLoadSaw` is expected to fail.

**Tests.** `ChangeFeedTest.listsAnUnacknowledgedEventThatHasDisappeared` and `listsAnAdvertiserWhoseOnlyRowHasDisappeared`; `RawEventServiceTest.cursorExpiresOnceNoReplicaCanRegainABatchOfTheFirstPage`.

## Open: a batch of an earlier listing

An independent test of this fix, run by a model, listed and fetched an unacknowledged batch, made four more listings, and then removed the batch as above. Its advertiser had no other event on that day.
The copy kept 50 clicks for 0, in 2 of 2 runs. The cursor has only the last listing's hours, so the altered hour is listed only for advertisers that still have rows.
Listing all known advertisers for an altered hour after any change of the processes should fix it. That has not been tried, and no test shows the bug yet.
