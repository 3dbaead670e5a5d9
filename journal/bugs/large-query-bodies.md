# Concurrent large queries stopped a central node

**Found by** an independent test of the clients, run by a model.

**Symptom.** 128 concurrent queries with 3.3 MB of filters exhausted a heap of 512 MB.

**Cause.** Bodies were read and parsed before any admission.

**Fix.** A large body reserves twelve times its size from 3% of the heap until its handler ends. It waits 2 s, and then gets 429. One body always fits, and callers share that memory [like the responses'](stalled-downloads-exclude-others.md).

**Cost.** On a small heap, the largest queries run one at a time. Bodies below 21 KB are bounded only by the number of connections.

**Test.** `LargeResponseTest.largeRequestsAreRefusedBeyondTheirBudget`.
