# The change feed missed a vanished batch that the last listing lacked

**Found by** an independent test of [the first fix](feed-and-unacknowledged-batches.md), run by a model (the first case), and by reading.

**Symptom.** A copy fetched an unacknowledged batch, which then disappeared with its only site disk and a central crash. The copy kept 50 clicks for 0.

| Who had read the batch | Cause | Fix |
|---|---|---|
| An earlier listing | An altered hour listed only the advertisers that still had rows. | After a change of the processes, it lists all known ones. |
| Only the first load, on a new day or of a new advertiser | No store, cursor or document knew either. | Before a replica answers a query with a log position, it writes its new days and advertisers to a replicated document. |
| A query on one replica, while the next listing read another | The cursor forgot the hour. | Each call first compares the hour digests of all replicas. A fetched hour stays in the cursor until they agree on it. |

**Cost.** Not measured. A call after a non-empty listing hashes each replica's unflushed rows, and waits 1 s more while one is silent. When a replica returns, all hours that were listed
during its absence are listed again. A query with a log position waits for one document write if the replica has a new day or advertiser; after 5 s it moves to another replica.

| Rejected by reasoning | Why |
|---|---|
| List everything after each restart | 29M pairs in production, also after a pause of 1 s, and still no unknown day or advertiser. |
| Record before each fold | Folding would depend on the document store. |
| Refuse the query if the record cannot be written | Reports must continue on full disks. |

**Open.** The second case remains if the replica cannot write its record, as on a full disk of whose reserve half is used up. It must then either refuse the report or leave no evidence on its disk.
`ChangeFeedTest.listsADayOfTheFirstLoadThatNoReplicaCouldRecord` is expected to fail.

**Tests.** `ChangeFeedTest.listsAnAdvertiserWhoseOnlyRowDisappearsAfterFurtherListings`, `listsADayThatOnlyTheFirstLoadSaw`, `listsAnAdvertiserThatOnlyTheFirstLoadSaw` and `listsARowThatOnlyAnotherReplicaHadDuringThePreviousListing`.
