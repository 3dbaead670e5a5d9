# A stale node confirmed a conflicting catalog upload

**Found by** an independent test of the clients, run by a model.

**Symptom.** With two shards, three nodes that had missed an upload confirmed another currency for the same advertiser, without `currency_changed`.

**Cause.** An upload needed two disks, but the next one took the stored currencies and its version from half of the nodes. Beyond three nodes, those sets need not meet.
Open voids had a related gap: a repeated request wrote nothing if the node's own copy had the change, which a failed write can leave on that disk alone.

**Fix.** An upload reads all nodes but one, and writes a majority, which every read meets. A node takes its uploads in turn. A request that changes an open void always writes it.

**Alternative.** Majorities for both would keep uploads available with more nodes down, but miss entries that 0.2.0 left on two disks, or whose copy went with a disk.

**Cost.** Like a statement, an upload is refused while two central nodes are down.

Simultaneous uploads have [their own entry](simultaneous-first-currencies.md).

**Tests.** `CatalogTest.uploadIsRefusedByNodesThatMayHaveMissedAnEarlierOne`, `OpenVoidTest.repeatedRemovalReplicatesOneThatFailedOnOneDisk`.
