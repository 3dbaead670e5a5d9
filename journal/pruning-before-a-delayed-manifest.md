# Pruning deleted the chunks of a delayed manifest

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A manifest reached the storage after its backup had failed. The newest backup was listed, but lacked chunks.

**Cause.** The [pruning after a failed backup](full-backup-share.md) took the failure as proof that no manifest would be written.

**Fix.** The pruner keeps the chunks of a manifest whose write has failed until its sequence number expires. The next backup is too early: it has the same id, so the delayed request can overwrite it.

**Cost.** A share that fills exactly at a manifest keeps that attempt's chunks.

**Open.** The record is in memory, so a request that is delayed beyond a restart of its author and the next pruning still leaves an incomplete backup. `backup verify` reports it. A record on the author's disk was not tried.

**Tests.** `BackupShareTest.manifestThatArrivesAfterItsBackupHasFailedKeepsItsChunks` and `DocumentCopiesTest.prunerKeepsTheChunksOfAnUnconfirmedManifestUntilItExpires`. The expected failure is `DocumentCopiesTest.manifestThatArrivesAfterARestartKeepsItsChunks`.
