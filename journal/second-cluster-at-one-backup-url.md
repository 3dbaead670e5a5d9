# A restore imports another cluster's statements

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A second cluster had the same `backup_url`. Its backups were refused, but its statements succeeded. After a restore, the first cluster listed them, and its chain had wrong sums.

**Cause.** `DocumentCopies.uploadDocuments` checks no cluster id.

**Open.** A draft made `MountCheck` compare the cluster id of the newest manifests before it records a location. It was not verified, and misses a location without a backup. A complete fix needs the cluster id in the copies' keys.

**Test.** `DocumentRecoveryTest.noDocumentIsCopiedToTheBackupUrlOfAnotherCluster` is expected to fail.
