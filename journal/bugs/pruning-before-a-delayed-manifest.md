# Pruning deleted the chunks of a delayed manifest

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A manifest reached the storage after its backup had failed. The newest backup was listed, but lacked chunks.

**Cause.** The [pruning after a failed backup](full-backup-share.md) took the failure as proof that no manifest would be written.

**Fix.** The pruner keeps the chunks of each [pending manifest](delayed-manifest-overwrites-a-backup.md) until `backup_retained_count` later backups exist. A manifest that arrives after that is already expired: it is never the newest, and the next pruning deletes it. Until then, `backup verify` can report it.

**Failed attempt.** The first fix kept the record in memory, so a restart of the author lost it.

**Cost.** A share that fills exactly at a manifest keeps that attempt's chunks. While a pending manifest is corrupt, its author deletes no chunks.

**Tests.** `BackupShareTest.manifestThatArrivesAfterItsBackupHasFailedKeepsItsChunks`, `DocumentCopiesTest.prunerKeepsTheChunksOfAnUnconfirmedManifestUntilItExpires` and `manifestThatArrivesAfterARestartKeepsItsChunks`.
