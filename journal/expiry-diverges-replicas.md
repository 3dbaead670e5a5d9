# An expiry left replicas with different counts

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** One replica was down, and a site node was paused with a backfill request, during `retention expire --raw-before`. The node then saved the batch and refused the request.
That replica counted 1,050 events and its peers 1,000, permanently, and a statement billed 1,050.

**Cause.** `retention_barrier` was only a lower bound. Until a replica held it, it also folded the expired rows of later batches, which its peers dropped.

**Fix.** A fold keeps rows before the raw floor only if their batch is in the barrier. That filter alone left three cases:

| Case | Fix |
|---|---|
| The barrier comes from the sites' inventories, which omit the acknowledged batches of lost site disks. A lagging replica dropped their events. | Replicas add `DiskLoss.mirrored` to the barrier. |
| Peers fold a batch outside the barrier before they know the floor. | Replicas [compare each newly expired day](expired-days-not-compared.md), and the minority copies it. |
| A replica lags across two expiries, and the second barrier contains the batch. | The same. |

No other acknowledged batch is outside the barrier, unless it was declared lost. One of its two nodes is in the quorum that has the ingest floor. That node either lists the batch,
or its response carries the floor to the writer, which then refuses the request. A further fence cannot replace the comparison: a replica that is down may already have folded the batch.

**Not covered.** Reports can differ by the events of such a refused request until the comparison. After a restart in between, that is the next reconciliation.

**Test.** `RetentionBarrierTest`.

**In the simulator.** Its writers ignore the fence, so they save expired events while a floor is published. Of 400 seeds with `--tiers`, 10 fail; the five whose messages were read fail because the comparison marks a day as damaged.
All 400 pass if the writers refuse such events. The writers and the invariant are unchanged, and `TierRunTest.replicasNeedNoRepairAfterAnExpiryUnderWrites` is expected to fail until the divergence is prevented.
It publishes floors by the command's steps, but neither checks for unbilled amounts nor removes the fence after a refusal.

**Failed attempt.** Under the fence, replicas deferred each batch with expiring events. If the shards lacked batches that the sites had listed, an additional topology version let the replicas fold exactly those.
Then 12 of the 400 seeds failed, all by not converging. Deferred batches hold their site's watermark and log release, and an interrupted command leaves the fence in place.
By reading, the check for unbilled amounts would also wait for the deferred batches, and so refuse a valid expiry.
