# A node that failed just after a split stopped catalog uploads

**Found by** an independent test of billing, run by a model.

**Symptom.** One new central node was killed as soon as `split-shard` had exited. Catalog uploads then got 503 `documents_unavailable` in 20 of 20 tries over 20 s.
With the kill 15 s later, they succeeded. By reading, statements fail too, until that node returns.

**Cause.** A complete read tolerates a silent node only if the others have copied its documents since they started. Nobody copied joining nodes, and the split did not wait for documents at all.

**Fix.** Nodes also exchange documents with joining nodes. Any listing from or by a joining node counts as a copy of it, because no write has yet relied on its disk; so a full disk delays no split.
The observation that a split reads shows a joining replica as ready only once it and all reachable nodes have copied one another.

**Rejected.** Exempting every node that is joining in a node's own topology needs no message, but an old disk has an old topology.

**Cost.** A split can take a second longer. While a joining node has not started, the others try it every second.

**Test.** `ChangeRecoveryTest.catalogAndStatementsWorkIfANewNodeStopsAsSoonAsItIsActive`.
