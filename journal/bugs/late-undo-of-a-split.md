# A late `--undo-split` lost events

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After the sites had deleted the batches since a split, `take-over --undo-split` succeeded. Reports had 1,000 of 3,000 events, and nothing could restore the cancelled children's backups.

**Cause.** The command checked only that the parent had an older backup.

**Fix.** It asks every current and retired site node for `GET /v1/log/batches`. It refuses, before any change, if a batch of the children's newest backups is neither there, nor in the parent's newest backup, nor declared lost.

A batch could still reach `log_retention` between that check and the new topology's arrival at its site. So a confirmed command then makes each site node durably discard the children's backup reports, without which it deletes nothing, and repeats the check on the nodes that did. It does both again after claiming the lineage, because until then a child that only the operator cannot reach may write and report a backup.

A child that passed its ownership check just before the claim could still deliver its report after that second discard. So the second one names the new lineage, and the site node durably ignores the children's reports until its topology has that lineage.
Any takeover that succeeds later ends this, whether or not it keeps the children. Site nodes of 0.3.0 only discard.

**Rejected.** A suspension with a timeout would end while the command is paused.

**Cost.** Each group that has written since the parent's backup must answer, even a retired one. If the command fails after the first check, sites free no space until the children run again. If it fails in the last, backups also stop until the next takeover.

**Tests.** `UndoneTakeoverTest.splitIsUndoneOnlyWhileTheSitesStoreTheLaterBatches` and `sitesKeepBatchesThatExpireWhileASplitIsUndone`, and the log's `RetentionTest.discardedBackupReportPermitsNoEvictionAfterARestart`, whose second case delivers the late report.
