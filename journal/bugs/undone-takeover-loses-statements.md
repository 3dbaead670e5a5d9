# Undoing a takeover lost its statements

**Found by** an independent test of backup and restore, run by a model. It took over, restored, created a statement, and returned to the original disks as
docs/restore.md describes. `GET /v1/statements` was empty, and every later backup failed with "The cluster lacks documents/v1/...".

**Cause.** Only `restore` read the copies under `statements/`, and that procedure has no restore. A backup also demanded every document of its
predecessor, including the reconciliation results of the abandoned nodes.

**Fix.** Each central node imports the copies, and the documents of the newest backups, once per lineage (`DocumentRecovery`). Reads of documents fail until it has.
An empty location counts as an unmounted share. A backup no longer demands what another lineage computed; importing that was rejected, since it describes other replicas.

The import alone would have been wrong. The original disks can hold changes that were never confirmed, because the storage was unreachable:

| On the old disks | Effect | Remedy |
|---|---|---|
| A Paxos vote for ledger entry N | The next snapshot would choose it again, and overwrite the confirmed entry N | The Paxos instance number includes the lineage |
| Ledger entry N+1 | It would follow another entry N, and could overlap it | The ledger ends before an entry of an earlier lineage than its predecessor's |
| A higher revision of an open void | A cancellation would outrank the confirmed void | Revisions start above the topology version |

**Cost.** Between a takeover and `backup reclaim`, a node that has not imported yet, such as one on an empty disk, is not ready while `backup_url` is unreachable.
A data directory has the new file `document-import`.

**Test.** `DocumentRecoveryTest.undoneTakeoverKeepsItsChangesAndDropsConflictingUnconfirmedOnes`.
