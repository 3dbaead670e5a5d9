# A statement's computation can outlast its request

**Problem.** While a backfill [keeps changing a period](bugs/statement-during-backfill.md), a request recounts the changed hours and searches them for repeats, on the snapshots that it bills. All of that had to fit in one request:
at most 100M changed rows on a shard, 10 s for the search, and `query_timeout` for each query. An hour of a production shard has about 104M rows, so one changing hour held every statement back, and each retry began again.

| Option | Outcome |
|---|---|
| Higher limits | Rejected. Clients and proxies time out first, and two changing hours exceed any one limit. |
| Only a faster recount | Not enough. The search for repeats and the log audit also grow with the change. |
| Background queries for every changing period | Failed earlier: they wait for a paused replica, which ordinary statements must not. |
| A job that stores the statement itself | Rejected. It would create a statement that its client had given up, perhaps for a wrong catalog. |
| **The computation continues, and a repeated request stores its result** | Chosen. |

**Design.** A request waits `query_timeout` for its computation, and then gets `statement_pending`. A repeated request resolves its terms again, and joins the computation if they are equal, so a new catalog entry starts another.
The store checks the chain and deletions as before. Queries become background queries only after a timeout, or if the changed rows predict one. No check or quorum changed.

**Measured** once, on real processes on two cores, with `query_timeout=1s` to scale the case down, and ten backfilled events every half second. With 16M rows in the hour, release 0.3.0 still refused after 92 s and 22 runs.
This design gave the statement after 6 s, and it and its successor billed each event once. With 4M rows, both took 5 s.

At production's size, on fe8b274e with default settings, one shard and a busy 32-core machine: 106M events were backfilled into one hour, 2% of them late, and ten more followed every half second. The statement came 138 s after the first
request, of which 33 s were the reconciliation. It and its successor billed exactly the 106,002,700 events.

**Cost.** Such a statement has the events from before its first request, and later ones become adjustments. The computation is in one node's memory: a restart loses it, and a load balancer that spreads the retries starts one on each node.
A replica that pauses during a background query holds it for up to `report_timeout`.

**Tests.** `PendingComputationsTest`, `ChangingPeriodTest` and `ApiClientTest`.
