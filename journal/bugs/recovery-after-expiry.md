# A recovery dropped events before the raw floor, and withdrew the loss

**Found by** an independent test of the operator's tools, run by a model. A site acknowledged 500 backfilled events during a cut and was declared lost, and the raw floor passed them. `recover-site` counted none, and removed `data_loss`.

**Cause.** Replicas drop rows before the raw floor, but add their batch to the coverage, and the recovery judged by coverage alone. Expiry and purges ignored the retired groups' reports.

**Fix.** Expiry and purges refuse while a retired group has reported uncounted batches. If the floor rose before the report, the events cannot be counted: no raw rows
are left to tell whether a client sent them again elsewhere. The recovery now reads its batches (`ExpiredBatchScanner`), and declares a permanent loss if one has such an event.

Two simpler rules were rejected. Refusing to expire while any group is lost would end retention after a site is really destroyed. Keeping the loss whenever a floor is set would keep it when nothing is missing.

**Cost.** With a raw floor, a recovery reads its batches once more. Recovered events of an advertiser that was purged before the report are dropped without a loss.

**Test.** `RecoveryAfterExpiryTest`.
