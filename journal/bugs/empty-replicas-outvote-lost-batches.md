# Two empty replicas outvoted an expired day with declared-lost batches

**Found by** an independent test of reconciliation, run by a model.

**Symptom.** Batches were declared lost because one shard lacked them, and their day expired. The other shard was restored, and its empty replicas started first. Reconciliation then deleted 503 events from the restored replica.

**Cause.** The retention barrier omits declared-lost batches, so the empty replicas applied the raw floor. Their row repair copied no expired event, but adopted the coverage, and their equal digests formed a [majority](expired-days-not-compared.md).

**Fix.** Under a raw floor, a replica copies the whole store, including the expired days, of a peer that has a strict superset of its declared-lost batches. Until then, that peer ignores its digests.

**Failed attempt.** An ordinary file copy skips the days that both stores have expired.

**Cost.** The store is copied even if those batches have no expired event. Until the copy ends, that replica's answers omit them.

**Different batches on two replicas.** Once they are expired, neither store contains the other, and no exact merge exists.
Let each batch have one click with the same time, dimensions and cost. The union is one click if the second is a retry of the first, and two otherwise.
Rollups keep no event ids, so both cases give the same rollups and coverages. The replicas' `complete` reports then differed.

So the merge now precedes the expiry. A replica that lacks any declared-lost batch raises its raw floor only once both peers have answered, and it has all of theirs (`LostBatchGate`).
A peer that stays unreachable is waited for one hour, so that a dead machine cannot fill the others' disks. The other two then agree, and outvote it when it returns.

**Cost.** After a declared loss, a stopped replica delays an expiry, and a split that follows it, by up to that hour. The expired events of a batch that only this replica has are then dropped; answers keep listing it under `data_loss`.

**Tests.** `ExpiredDayVerifierTest.expiredBatchThatWasDeclaredLostSpreadsFromOneReplica`, `expiredBatchesThatWereDeclaredLostSpreadFromTwoReplicas` and `replicasAgreeAfterAnExpiryWithoutTheHolderOfADeclaredLostBatch`.
