# Cancellations for an unreachable replica filled the heap

**Found by** an independent test of [the previous fix](report-descriptors-fill-the-heap.md), run by a model.

**Symptom.** With one replica down, 3,700 deleted reports of 3,000 advertisers left 365 MB live in a heap of 512 MB.

**Cause.** Each undelivered cancellation had a retry timer, which retained the report's descriptor for 24 h.

**Fix.** Each recipient has one retry queue of distinct report ids. A retry reads the descriptor from the recipient, and skips a report that the recipient does not store.

**Cost.** Two sequential requests per missed cancellation, and at most one per second to an unreachable node.

**Test.** `AsyncReportServiceTest.undeliveredCancellationsRetainNoAdvertiserLists`.
