# Coverages list every stream forever (open)

**Found by** reading; the manual admitted it.

**Symptom.** Each restart of a site node adds about 60 bytes to every manifest, and lengthens log positions and the cursors of raw pages.

**Cause.** A stream's id is random, so no floor can stand for all old streams.

**Failed attempt.** Each node kept one stream for life. After a start it waited until it had caught up with both peers, and continued after the highest offset that any of the three knew.
In 4 of 200 simulator seeds, a replica then covered a batch without having its events. The design reuses an offset if an unacknowledged batch is mirrored and then vanishes from its only site disk; the four seeds were not traced.
Only the central site knows such an offset, and a cut-off site must accept events. The change was removed.

**Considered, not built.** A replica cannot drop a stream on its own. Peers, backups, statements and clients' log positions still name it, and would take its batches for missing.
Dropping needs ordered ids and a floor that all of these agree on, which is a new protocol.

**Why no store can do it alone.** Log positions never expire. A replica must answer at one that names a folded stream, and must wait at one that names a stream of which it has not heard,
as from a cut-off site. So it must decide exactly whether an id is among those folded, and n random 64-bit ids need at least n × (64 − log2 n) bits. Any bound therefore needs
new ids, or positions that expire. Either would be a fix. Weekly restarts of 18 site nodes add about 56 KB a year.

**Test.** `ManifestLimitsTest.manifestDoesNotGrowWithExpiredStreams`, which is expected to fail.
