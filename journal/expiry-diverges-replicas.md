# An expiry left replicas with different counts

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** One replica was down, and a site node was paused with a backfill request, during `retention expire --raw-before`. The node then saved the batch and refused the request.
That replica counted 1,050 events and its peers 1,000, permanently, and a statement billed 1,050.

**Cause.** `retention_barrier` was only a lower bound. Until a replica held it, it also folded the expired rows of later batches, which its peers dropped.

**Fix.** A fold keeps rows before the raw floor only if their batch is in the barrier.

**Test.** `RetentionBarrierTest`.
