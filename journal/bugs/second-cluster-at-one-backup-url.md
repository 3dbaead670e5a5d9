# A restore imported another cluster's statements

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A second cluster had the same `backup_url`. Its backups were refused, but its statements succeeded. After a restore, the first cluster listed them, and its chain had wrong sums.

**Cause.** `DocumentCopies.uploadDocuments` checked no cluster id.

**Fix.** A cluster claims a location under `owner/` before its first write there (`LocationOwner`). Another cluster writes nothing to it, and imports nothing from it in a takeover. A location without a claim belongs to the cluster of its newest manifest.

**Rejected.** Comparing only manifests misses a location without a backup. The cluster id in the copies' keys would still let two new clusters overwrite each other's manifests and prune each other's chunks.

**Not covered.** Copies that a second cluster wrote with 0.3.0 or earlier name no cluster. Set a new `backup_url`, take a backup, and run `backup reclaim`.

**Tests.** `LocationOwnerTest`, `DocumentRecoveryTest.noDocumentIsCopiedToTheBackupUrlOfAnotherCluster`.
