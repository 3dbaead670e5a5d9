# An empty replica with two damaged peers

**Found by** an independent test of the core, run by a model, from reading. **Not reproduced.**

**Suspicion.** The peers are damaged on different days, and each has a batch that the other must defer. A rebuild may drop such a batch only
while every peer is ready or damaged, and the empty replica needs an intact peer to become ready.

**Result.** In simulation the shard recovers. The empty replica folds both batches from the site, and its rows complete each rebuild's union.
Real nodes recover too, with one damaged peer lagging.
A change that let the rebuild ask the site was built, and removed because the test passes without it.

If the site no longer has those batches either, both days stay damaged and the empty replica answers nothing. Each batch then has no intact copy,
which exceeds the tolerated faults and needs a [restore](../../docs/restore.md).

**Test.** `EmptyPeerRepairTest` covers both cases.
