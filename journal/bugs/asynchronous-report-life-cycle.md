# Asynchronous reports after partitions, restarts and full disks

**Found by** reading, after an independent test of the clients, run by a model, had reported three faults whose details were lost. These may be other ones.

| Symptom | Cause | Fix |
|---|---|---|
| After a node's outage, the status alternated between two runs, with other rows or none yet. | A lookup took the first two answers. | It waits up to 250 ms for the third. |
| After a restart, simultaneous lookups each started a run. | Each chose the node that answered it first. | The report's id selects the node. |
| A cut-off node served a cancelled report. | One answer that had the report needed no quorum. | Every lookup needs two answers. |
| That node kept the rows, or the run, until expiry. | Nothing repeated the cancellation. | The cancelling node repeats it every 30 s, while its process lives. |
| A report failed for good with `internal_error`. | A node whose full disk had refused the definition still offered to run it. | It forgets the report. |

**Cost.** With a paused node, a status takes 250 ms longer. A finished report is unavailable while two of its three nodes are.

**Tests.** `AsyncReportServiceTest`.

Names have [their own entry](report-names-change.md).
