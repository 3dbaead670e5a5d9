# Reconciliation and statements

## Problem

An invoice must equal a recount, also when a bug has written wrong data with a valid checksum. The check
runs beside ingest, shares no aggregation code with the store, and must be cheap enough to always run.

## Rollups against raw rows

| Option | Outcome |
|---|---|
| Run each query with `source: raw` and compare | Not built. It checks only the rollups that the planner picks, and uses the engine's kernels on both sides. |
| Recount into a hash map per rollup | Not built. A large advertiser has dozens of rollups of up to millions of cells, so it costs more than building them and needs their memory. |
| A linear checksum: the sum of hash(cell) × a random combination of the measures | Chosen. One pass over the raw rows serves all rollups, in constant memory. It names the wrong rollup but not the cell; the repair rebuilds the whole day anyway. |

## Replica against replica

Equal coverages almost never occur under load, so the first idea, to compare only then, would never run.
A replica instead brackets the peer's snapshot between two of its own. An hour that is unchanged across the
bracket must be equal at the peer.

Pulling an hour's rows needs a cursor at the peer. Pushing them needs none, and uses the log audit's endpoint,
so each replica pushes, and the coordinator repeats the pass until it finds nothing.

A union cannot remove a doubled row. That replica is declared corrupt and rebuilt from a peer's files, but
only if both peers passed the same check. Otherwise one bug in the check would stop all three replicas.
The declaration is not persisted: after a restart before the repair, the next run finds the rows again.

## Logs against the store

Each replica could read the logs itself, which sends them over the link 3 × shards times. Reading through
the mirrors would not test the mirrors. The run's coordinator reads each batch once and folds it again into
every replica; a fold that changes anything is a difference, and is its repair. The cost is that this part is
nearly a second ingest, without parsing, and that one node does it for all groups.

## Statements

A statement is a content-addressed document. Documents, which the catalog also uses, are a map from name to
highest revision on every central node. A home shard for each document was rejected because a split drops all
three of its nodes. The price is that a lookup of a mutable or absent document asks every central node.

Adjustments are the present totals minus everything that the chain has billed. Storing per-period deltas
instead would miss a second change to an old period.

## Corrections

They run in the command, as a raw listing followed by ordinary ingest, so they need no job state: an event that
is already correct is skipped. A server-side job would save one round trip per event, but would need write
credentials for the sites on central nodes.

## Evidence

`ReconciliationTest` plants a stale rollup file, a doubled segment, a row that only one replica has, and a
coverage that claims a batch that was never folded. Each is found by the expected comparison and repaired.
