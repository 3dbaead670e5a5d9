# A lost interval was declared without a backup of its mirrored batches

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A restore soon after `declare-interval-lost` had 1,000 of the 1,500 events from before the loss's watermark.

**Cause.** Only the shards had those batches, and nothing brought the next backup forward. [An earlier fix](declared-loss-without-a-backup.md) covered only whole groups.

**Fix.** Replicas back those batches up at once. `declare-interval-lost` and the `replace` of a site node wait for that after they have published the loss.

**Cost.** In a group with such a loss, both commands take effect but do not end while backups fail.

**Test.** `ChangeRecoveryTest.lostIntervalWaitsForABackupOfTheMirroredBatches`.
