# `backup reclaim` does not check archived rows

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After `take-over --set archive_url` with an incomplete copy, `reclaim` deleted the earlier backups, although the new one failed `backup verify`.

**Cause.** `ObsoleteBackups.checkSuccessor` gives its `BackupVerifier` no archive.

**Open.** Passing the archive made the test pass and the command refuse. That draft is not included, because it has had no independent test: it reads the whole archive, and blocks `reclaim` while any archived file is lost.

**Test.** `BackupRetentionTest.reclaimFailsIfAnArchivedFileOfTheSuccessorIsMissing` is expected to fail.
