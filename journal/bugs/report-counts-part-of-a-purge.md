# A report could count a part of an advertiser during its purge

**Found by** reading; the guarantees admitted it.

**Cause.** Each replica applies a purge in its next round, and a query read whatever each shard had at that moment.

**Fix.** A replica serves a query that could include the advertiser only from a snapshot that has the purges of its topology. The
coordinator restarts a query during which it learns of a purge. Filtering the advertiser at the coordinator was not built: it would add a filter
to every later query.

**Cost.** Such queries wait for up to one round after a purge. They get 503 if no replica of a shard can apply it. Queries of any other single advertiser are unaffected.

**Not covered.** Finished asynchronous reports and site logs keep the advertiser's rows until they expire.

**Test.** `DeletionGateTest`.
