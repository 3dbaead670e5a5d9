# `backup verify` passed what a restore could not use

**Found by** an independent test of backup and restore, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| With one changed byte under `statements/`, `verify` passed and `restore` failed | The verifier knew only manifests | `DocumentVerifier` reads every copy. It also reports a gap in the ledger, and an entry without its statement. |
| `restore` failed although the document had a second, intact copy | It read every object | It needs one intact object of each newest revision, and none if the backup has that revision |
| Each statement request uploaded all statements again | Ids were compared with names that end with a token | The names are parsed |
| A copied location without its archive passed, and a complete copy failed once the original was gone | A manifest named the archive by its URL | The URL is empty if it equals `backup_url`, which means "beside this manifest". A separate archive is printed, and `--archive-url` overrides it. |

Guessing from the objects whether a location is also the archive was rejected: a copy without any archived object looks like a location that never had one.
A new field would have needed a manifest version that 0.2.0 cannot restore.

**Cost.** The `verify` of 0.2.0 fails on a new backup with archived rows at its own location, unless it gets `--skip-archive`.

**Limits.** The loss of the last ledger entry's only copy, or of a catalog entry's, leaves no trace until the next backup uploads it again. Older manifests still name their URL.

**Tests.** `DocumentCopiesTest`; `ArchiveRecoveryTest.copyOfALocationIsVerifiedWithItsOwnArchive`; `DocumentRecoveryTest.changeIsConfirmedOnlyAfterItIsCopiedOnce`.
