# A statement waited minutes for the log audit

**Found by** the history check, which [got no statement within 300 s](central-memory-budget.md) on a saturated machine.

**Cause.** All reconciliation threads had nice value 10, a tenth of the normal weight, yet a statement waits for each of them.

**Fix.** They have the normal priority. Raising it only for a statement's own run would not help: the statement also waits for a scheduled run that has started, and an unprivileged thread cannot lower its nice value.

**Cost.** On a saturated node, a run takes the CPU share of its few threads from queries. The effect on their latency was not measured.

**Test.** `StatementProgressTest`, which also has the [limit of 100M changed rows](statement-during-backfill.md) as an expected failure.
