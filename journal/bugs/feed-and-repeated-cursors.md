# A repeated call of the change feed missed a vanished batch

**Found by** an independent test of [the previous fix](feed-and-batches-of-earlier-reads.md), run by a model.

**Symptom.** A client fetched a listed hour with an unacknowledged batch, which then disappeared with its only site disk and a central crash. The client repeated the call with its stored cursor, and kept 50 clicks for 0.

**Cause.** Only the next cursor, which the client had discarded, had the hour among its fetched hours.

**Fix.** Before it sends a page with hours outside the fetched hours of the request's cursor, a node writes their UTC days and that cursor's cutoff to its `feedreads` document.
A call treats the days that have its cursor's cutoff, or a later one, as fetched. Listing everything after each restart was rejected as before.

**Cost.** Not measured. Such a call waits for one document write, which concurrent calls share, and gets 503 if that takes 5 s. After a change of the processes, a cursor also lists the days that other clients were given since.

**Open.** The omission remains if the node cannot write its document, as on a full disk, or if the repeated call's node has no copy of it. That node fetches its peers' documents only after a change of the processes, and needs a majority for that.

**Test.** `ChangeFeedTest.repeatedCallListsADisappearedEventOfTheDiscardedListing`. `repeatedCallListsAnEventOfAnUnrecordedListing` is expected to fail.
