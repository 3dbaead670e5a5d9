# Auditing the logs by sums

**Problem.** The log audit read every batch over its link again, and looked each event up in a replica. That doubled the link's bytes, and took 0.85 µs per event, on two threads.

**Decision.** A site node decodes its own batches, and returns for each shard the sum of the terms that their rows add to digests. Each replica returns the growth of its coverage, and of its recorded digests,
since it was last asked. Duplicates add no row, so the fold sums a term for each, computed from the stored body that made it one. The recount ties the recorded digests to the rows on disk, as before.

Sums can only accept. Whatever they do not confirm is looked up as before, which gives the verdict and the repair. So nothing is stored, and no format changed: a restart, a repair, a purge or a site of an earlier release costs one audit of the old kind.

| Option | Why not |
|---|---|
| A sum in each batch, computed when it is parsed | It changes the batch format, depends on the shards' ranges, and would not read the site's disk. |
| A sum per batch on the replicas | 18M entries an hour with small requests. The site instead divides its sums at the ends of the replicas' coverages. |
| Keep the duplicates, and look them up | 1% of 5M events a second overflows any list, just when the audit is dearest. |
| Accept when two replicas of each shard agree | It was built first. The third replica can have skipped the rows, keep its verified hours, and answer a statement if it misses the following comparison. Every replica that answers must agree. |
| Look a thirty-second of the events up anyway | Lookups use the same hash function, so they find nothing more. The batches that the replicas fold while they are asked are looked up in any case. |

**Result.** In `bin/benchmark steady`, the audit and its lookups were 42% of the samples of the reconciling threads, and are now under 2%. The site spends about 0.2 µs per event on the sums.

**Tests.** `FoldSumTest` compares the sums over duplicates, corrections, conflicts, merges and restarts, and shows that a missing, repeated or changed row alters them. `SumAuditTest` makes one, two and three replicas skip a batch, and
requires that the statement bills it. It also checks that a clean run sends under half of the batches' bytes.

**Later changes.** Reading a sum erased it, and one replica's difference voided all. [Statements without a zone](statements-without-a-zone.md) describes what that cost, and what replaced it. The audit is now [continuous](continuous-audit.md).
