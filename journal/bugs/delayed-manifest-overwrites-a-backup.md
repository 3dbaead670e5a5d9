# A delayed manifest overwrites the next backup

**Found by** an independent test of backups, run by a model.

**Symptom.** The manifest of a failed backup reached the storage after the next backup had succeeded. `status --check` and `backup verify` exited with 0, the sites deleted their batches, and a restore had 1,000 of 3,000 events. The run had `log_retention=2s`; a loss requires that `log_retention` passes before the following backup.

**Cause.** The next backup reused the sequence number. Its author's delayed manifest overwrote it, and that of a replica with a later name sorted after it. `openRepository` compared only ids, so the node kept reporting the overwritten coverage to the sites. A slow backup could displace a later one of another replica in the same way.

**Fix.** An author copies its manifest to `pending-manifests/` before it sends it, and deletes the copy once the write is confirmed. Every replica skips those sequence numbers. After writing the copy, the author fails if another replica has a concurrent backup that its own does not follow and cover. `openRepository` compares contents.

**Rejected.** A record in memory or on the author's disk is unknown to the other replicas. Not every storage has conditional writes.

**Cost.** For each backup, a second upload of the manifest, a deletion and a few listings. Of two concurrent backups, one or both can fail, and are repeated. Releases up to 0.2.0 ignore the copies, so their backups keep the bug.

**Tests.** `BackupShareTest.manifestThatArrivesAfterTheNextBackupRemovesNoCoverage`, `manifestOfARestartedAuthorIsCompleteAndPrecedesTheNextBackup` and `slowBackupDoesNotDisplaceALaterOneOfAnotherReplica`.

`slowBackupDoesNotDisplaceALaterOneOfAnotherReplica` failed once on two cores, probably because the later backup had no further batch, so that the slow one was valid.
It now compares the backups' coverage instead of their ids. That change has had no independent review.
