# A delayed manifest overwrites the next backup

**Found by** an independent test of backups, run by a model.

**Symptom.** The manifest of a failed backup reached the storage after the next backup had succeeded. `status --check` and `backup verify` exited with 0, the sites deleted their batches, and a restore had 1,000 of 3,000 events. The run had `log_retention=2s`; a loss requires that `log_retention` passes before the following backup.

**Cause.** `BackupService.writeBackup` reuses the id after a failed write of a manifest. `openRepository` replaces the known manifest only if the id differs, so the node keeps reporting the overwritten coverage to the sites.

**Open.** No fix has been attempted yet. The suggested one never reuses the sequence number of an unconfirmed manifest, and compares manifests by content in `openRepository`.

**Test.** `BackupShareTest.manifestThatArrivesAfterTheNextBackupRemovesNoCoverage` is expected to fail. It covers the overwrite, not the report to the sites.
