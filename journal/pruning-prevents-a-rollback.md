# Pruning deletes the backup that a rollback needs

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With `backup_retained_count=3` and `backup_interval=4s`, the `take-over` of 0.2.0 found no backup after an upgrade. This was seen once. The upgraded disks still had every event.

**Cause.** `BackupPruner` counts the earlier release's last backup like any other. By reading, frequent statements displace it within 4 h at the defaults.

**Open.** No fix has been attempted. The manifests of 0.2.0 and 0.3.0 have the same format version, so the test uses that of 0.1.0.

**Test.** `BackupRetentionTest.lastBackupOfAnEarlierReleaseIsRetainedForARollback` is expected to fail.
