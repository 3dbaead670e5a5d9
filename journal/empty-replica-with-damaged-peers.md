# An empty replica and two damaged peers waited for each other

**Found by** an independent test of the core, run by a model, from reading.

**Symptom.** In simulation: one replica is empty, the others are damaged on different days, and each has a batch that the other must defer. None became ready.

**Cause.** Neither damaged replica can copy its day, because the other lacks a batch. A rebuild could drop that batch only while every peer was ready or damaged,
which proves that the site still has it. The empty replica needs an intact peer to become ready.

**Fix.** If a peer runs but is neither ready nor damaged, the rebuild asks the site nodes whether they store the batches. If they do not, the day stays damaged.

**Cost.** One inventory request to each site node concerned. If the site deletes a released batch between its answer and the fold, the watermark is held with `none of the site nodes ... stores the batches`.

**Test.** `EmptyPeerRepairTest`.
