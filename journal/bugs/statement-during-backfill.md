# A backfill held every statement back

**Found by** reading; the manual admitted it. The history check had also never obtained a statement during its faults.

**Symptom.** With a continuous backfill of one advertiser, requests for another advertiser's statement and for that of all got `not_reconciled` for the whole minute of a test on real processes.

**Cause.** A period had to be unchanged from a replica's pass until the statement's last query. An hour's digest covers all advertisers, and every flush writes a new rollup file.

**Fix.** Once a statement's run has passed without a difference, a request applies the run's checks to what it reads. Each replica recounts the changed hours and rollup files on the query's snapshot.
Afterwards that replica must share a digest of each changed hour with every peer that answers, and the snapshot's batches must be audited. A repair or restart in between discards the result. No quorum changed.

| Alternative | Why not |
|---|---|
| Keep the verified snapshot for the client's next request | That request must include what was acknowledged since. |
| Digests by advertiser | They do not help the statement for all advertisers, which is the usual one. |
| Make the sites refuse backfills meanwhile | It refuses valid writes, and needs a change of the topology. |

**Cost.** Such a request can take 40 s longer, and repeats the recount for each query. Open voids are checked [in each query](void-between-statement-queries.md). The central nodes' protocol changed.

**Open.** Changed hours that cannot be recounted within a query needed [another design](../statements-that-outlast-a-request.md).
The history check's overlapping faults still yield no statement: two central nodes are down, one is down while another has restarted, or the saturated shards lag behind the sites.

**Tests.** `ChangingPeriodTest`. On real processes, with one node of the shard and of each group killed, both statements now took under 6 s. The history check now ends its load with one central node and one node of each group down, and fails without a statement.

**Unfinished attempt.** Recounts of over 100 million rows, or longer than `query_timeout`, were moved to background queries, and a repeat search lost its 10 s limit after one timeout.
Its unit tests passed. It is not included, because such a request waits for a silent replica, and it was never run at that size.
