# Row repairs added to an overload

**Found by** the project's [history check](../history-check.md#reaching-the-peak-rate).

**Symptom.** On a saturated machine, two replicas began to copy rows from each other, and took 111 s for 2.8M and 3.1M rows. No other repair can run on a replica meanwhile.

**Cause.** A row repair starts when mirrors fail for 2 s to supply batches that a peer has. It ended early only once the replica had *all* batches of its source. A lagging replica therefore
copied its backlog of every group, which the mirrors delivered too.

**Fix.** The repair ends as soon as the store has the batches that had stalled. It then takes no coverage from the source; the rows that it has folded are harmless, as after any interruption.

**Cost.** Batches that stall later need another repair. A replica that lags on the stalled group itself still copies rows until it has those batches. The effect on the shards' lag was not measured in isolation.

**Test.** `StalledRepairTest`.
