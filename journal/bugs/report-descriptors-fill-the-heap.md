# Deleted asynchronous reports filled the heap

**Found by** an independent test of the clients, run by a model.

**Symptom.** After 4,389 deleted reports of 3,000 advertisers, a replica's live heap was 424 MB of 512.

**Cause.** Each replica kept every report's layout as a JSON tree for 24 h, and loaded them all at a start. The quotas count reports, not bytes.

**Fix.** A replica caches 8 MiB of descriptors, and reads others from their files at a lookup.

**Cost.** One file read for the lookup of a report that is not cached. A purge restarts every report of more than eight advertisers, even if it does not name the purged one.

**Test.** `AsyncReportServiceTest.longAdvertiserListsDoNotStayOnTheHeap`.
