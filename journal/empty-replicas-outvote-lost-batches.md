# Two empty replicas outvoted an expired day with declared-lost batches

**Found by** an independent test of reconciliation, run by a model.

**Symptom.** Batches were declared lost because one shard lacked them, and their day expired. The other shard was restored, and its empty replicas started first. Reconciliation then deleted 503 events from the restored replica.

**Cause.** The retention barrier omits declared-lost batches, so the empty replicas applied the raw floor. Their row repair copied no expired event, but adopted the coverage, and their equal digests formed a [majority](expired-days-not-compared.md).

**Fix.** Under a raw floor, a replica copies the whole store, including the expired days, of a peer that has a strict superset of its declared-lost batches. Until then, that peer ignores its digests.

**Failed attempt.** An ordinary file copy skips the days that both stores have expired.

**Cost.** The store is copied even if those batches have no expired event. Until the copy ends, that replica's answers omit them.

**Open.** If two replicas have expired different declared-lost batches, neither store contains the other, and no exact merge exists.
Let each batch have one click with the same time, dimensions and cost. The union is one click if the second is a retry of the first, and two otherwise.
Rollups keep no event ids, so both cases give the same rollups and coverages. A sum could bill an event twice, and a maximum could omit one.
The replicas therefore exchange only their raw rows, and every report and statement keeps listing both batches under `data_loss`.
`ExpiredDayVerifierTest.expiredBatchesThatWereDeclaredLostSpreadFromTwoReplicas` is expected to fail.

**Test.** `ExpiredDayVerifierTest.expiredBatchThatWasDeclaredLostSpreadsFromOneReplica`.
