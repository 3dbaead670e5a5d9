# The statement's gate

## Problem

Reading the code of 0.1.0 showed three gaps. A replica that missed the gate's 5 s timeout was ignored, yet could serve the statement.
Adjustments were read without the gate. Batches that a site deleted before their audit were skipped, and so were batches folded
between a run's audit and its recount. On real processes, a paused site node delayed a statement by 26 s and a paused replica by 41 s.

## Reading only verified rows

| Option | Outcome |
|---|---|
| Require all three replicas | Not built. One failed node would stop billing. |
| Pass the names of the verified replicas to the query | Not built. A replica can fold or compact between its answer and the query. |
| Make the check the first call of the query's session | Chosen. It runs on the pinned snapshot, and a refusal uses the existing failover. It also replaced the second query that compared totals. |

The check used to build the scans of every unverified rollup, so it was slowest exactly when it had to refuse. It now compares file names.

## Unaudited batches

| Option | Outcome |
|---|---|
| A flag in each pass that says that the audit succeeded (0.1.0) | Misses batches folded after the audit, and a cut-off site blocks every recount. |
| Take digests before the audit, and verify only hours that still have them | Not built. It needs state per run on each replica, and a second run after every repair. |
| A replica records the coverage behind its verified hours; the gate subtracts the audited batches | Chosen. A run audits a second time, after its passes. The remainder is exactly what a statement must list. |

0.1.0 removed deleted batches from its cursor, so whether they were audited is unknown. The upgrade counts them as audited, because
otherwise every later statement would list the cluster's whole history.

## A paused node

Shorter request timeouts would fail long, healthy lookups. A ping that the event loop answers separates the two cases, and callers share it.
Only runs that statements start use a 1 s limit: in a scheduled run, a garbage collection pause would become an error.
Inventories are awaited only until they contain the needed batches. Each document read waited 500 ms for a paused peer; now only the first does.

Time from the first request until a day with a new event was reconciled and read, in one JVM on a busy 2-core machine, single runs:
0.9 s with a site node's event loop blocked, and 3.6 s with a replica's.
