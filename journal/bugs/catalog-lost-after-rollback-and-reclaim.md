# Catalog uploads never returned after a rollback to 0.1.0 and a reclaim

**Found by** an independent test of the rollback, run by a model.

**Symptom.** After the next upgrade the entry was still missing, and a statement had no currency.

**Cause.** Nodes skip the import of documents in a reclaimed lineage, but release 0.1.0 reclaims without having imported them.

**Fix.** `backup downgrade-statements` adds the document `rollback-marker`, which 0.1.0 replicates. A node that starts with it imports in a reclaimed lineage too.

**Cost.** In such a cluster, a node with a new disk imports once more, at its second start.

**Test.** `FirstReleaseRollbackTest.upgradeImportsTheCatalogAlthoughTheLineageIsReclaimed`.
