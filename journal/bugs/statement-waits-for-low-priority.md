# A statement waited minutes for the log audit

**Found by** the history check, which [got no statement within 300 s](../central-memory-budget.md) on a saturated machine.

**Cause.** All reconciliation threads had nice value 10, a tenth of the normal weight, yet a statement waits for each of them.

**Fix.** They have the normal priority. Raising it only for a statement's own run would not help: the statement also waits for a scheduled run that has started, and an unprivileged thread cannot lower its nice value.

**Cost.** On a saturated node, a run takes the CPU share of its few threads from queries. The effect on their latency was not measured.

**Test.** `StatementProgressTest`.

**Not confirmed on real processes.** Beside 8 busy loops on two cores, a statement for 1M unaudited events took 18 and 13 s before the change, and 17 and 22 s after it.
Each local node has a scheduling group of its own, so those loops did not compete with its nice values. A test needs load inside the node.
