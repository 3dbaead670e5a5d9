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
or its response carries the floor to the writer, which then refuses the request.

**Second cause.** Validation and the append were separate steps, so a node that had the floor still stored a batch that it had validated earlier. The simulator's writers skip validation, and so are requests that were paused for any time.
Of 400 seeds with `--tiers`, 10 failed; the five whose messages were read failed because the comparison marked a day as damaged.

**Second fix.** The log checks a batch's earliest event time against the ingest floor when it assigns the offset, and again when it acknowledges. Those 400 seeds pass.
The simulator's writers still send expired events to every node, but do not repeat those that got `retention_changed`. Its oracle became stricter: it used to excuse expired events that were acknowledged after the command began, and now requires every acknowledged one.

**Not covered.** A refused batch can still be outside the barrier if only a site node that the command cannot reach has it, if its write is stalled, or if a site node of 0.3.0 stores it.
If it reaches only some replicas before the floor does, reports differ by its events until the comparison. After a restart in between, that is the next reconciliation.

**Tests.** `RetentionBarrierTest`, `TierRunTest.replicasNeedNoRepairAfterAnExpiryUnderWrites`, and the log's `RetentionTest.neitherStoresNorAcknowledgesEventsBeforeAnIngestFloorThatItKnows`.

**Rejected**, by reasoning. Replicas could unite their raw rows before they expire a day. But one that later replays the sites' logs onto an old disk drops the rows outside the barrier, and differs again.

**Failed attempt.** Under the fence, replicas deferred each batch with expiring events. If the shards lacked batches that the sites had listed, an additional topology version let the replicas fold exactly those.
Then 12 of the 400 seeds failed, all by not converging. Deferred batches hold their site's watermark and log release, and an interrupted command leaves the fence in place.
By reading, the check for unbilled amounts would also wait for the deferred batches, and so refuse a valid expiry.
