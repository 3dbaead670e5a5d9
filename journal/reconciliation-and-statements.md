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
At first the declaration was not persisted, so a restarted replica answered from doubled rows until the
next run. A marker file now outlasts restarts.

## Logs against the store

Each replica could read the logs itself, which sends them over the link 3 × shards times. Reading through
the mirrors would not test the mirrors. The run's coordinator reads each batch once.

| Option | Outcome |
|---|---|
| Fold every batch again into every replica | Built first. A replayed event costs a store 2 to 5 µs, three times over. On 8 shared cores the scenario with 20M events did not finish in 4 minutes. |
| Compare sums of hashes per hour | Not built. An hour also holds repeats, and late events from batches outside the audit, so the sums differ in a healthy store. |
| Send (time, body hash) pairs, sorted by advertiser and time, for a merge join | Chosen. Streams are merged by append time so that a window is dense; auditing one stream at a time would read each row 18 times. Only absent events are folded. |
| Look events up on one or two replicas, and rely on the replica comparison | Not built. It would save a lookup per replica, but a fault on another replica would stay unseen until its hour stops changing. |

The first version read each batch with an absent event again in its own round trip. After 1,054 voids, a run
over a 70 ms link had audited only 16M events in a minute and was nearly idle. Such reads now start 24 at a
time, and their events are folded together.

## CPU per event

Thread CPU time of each stage, on a compacted store of 3M events from 20 s, on a busy 2-core machine:

| Stage | Runs on | ns | Roofline (estimate) |
|---|---|---|---|
| Decode, hash, group and sort | Coordinator | 230–270 | Decoding 70, hashing 40, one scattered write 10 |
| Lookup | 3 replicas | 135–160 | 11 columns 10, four tuple hashes from memory 30, two table probes 10 |
| Raw rows | 3 replicas | 110 | 40, as above without the table |
| Rollups | 3 replicas | 45 | 8 columns 5, about 1 per rollup |

Visiting advertisers in file order instead of by id cut the raw row check from 155 ns. Two guesses gained
nothing: fetching all four tuple hashes in one loop, and decoding 2 MiB of batches before grouping their rows.
The largest remaining step is to hash columns directly, without building rows.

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

| Reading the events of a file | Outcome |
|---|---|
| Page through each advertiser's time ranges | Transfers all of a large advertiser's events to find a few. |
| The same, with a list of ids | Nearly one request per event for small advertisers. 32,000 scattered events did not finish in a minute on a busy 2-core machine. |
| 5,000 identities a request, found by a search on time | Chosen. |

## Evidence

`ReconciliationTest` plants a stale rollup file, a doubled segment, a row that only one replica has, and a
coverage that claims a batch that was never folded. Each is found by the expected comparison and repaired.

## In a cluster

[Billing](earlier-performance.md#reconciliation-statements-and-raw-events) has the figures. The stages sum to about 1.15 µs, and a cluster measured
1.2 to 1.6 µs, with TLS, garbage collection and compilation.

Report p99 rose by 20% although the threads have nice value 10 and cores were free. The cause is not
established, and the phase before the measured ones had a p99 of 55 ms without any run. One candidate is
garbage collection on the coordinator, which allocates 460 bytes an event. Hashing at the sites would remove that
and shrink the audit's traffic; it was not built.

## Sharing the log audit

One node audited about 570,000 events/s, little more than the production mean.

| Option | Outcome |
|---|---|
| One site group per node | Not built. A group has about every sixth row, so the merge join would read and hash each row up to six times, on three replicas. The largest site would still limit the rate. |
| One part of every stream's range per node | Chosen. A part is about one period of all sites, so the lookups stay dense, and any number of nodes can share the work. |

The coordinator keeps the one cursor, and takes over the part of a node that fails. An auditing node now calls a shard's three
replicas concurrently. The default is one node per four shards, not every node, because the audit's reads are not paced: 48 nodes
would open 48 connections to each site node beside the mirror's.

## Home replicas

A digest is a sum, so a home replica's hour must equal the sum, over all shards, of its advertisers' rows. The shards hash those
rows on request, so each row is read once for all homes. The bracket of the replica comparison applies unchanged.

Skipping the hours whose local digest is unchanged would never find a late event that the home replica missed. An hour is therefore
compared again when its digest or that of any whole shard changes. The repair is always a new copy, which a home replica can afford.

## Auditing by digests

Each replica read all columns of every audited event. For late events those are random reads, an estimated 290 events and 4,000 pages a second on each production replica.

| Option | Outcome |
|---|---|
| A sum of hashes per log range, recorded by the fold | Not built. It shows that a batch arrived, but not that deduplication and the flush kept its rows. |
| Digests by time of saving, against the log | Not built. A repeated event is in the log but not in the store, and almost every batch has one. |
| Lookups on one replica, chosen at random for each window; its peers skip the hours whose digests have equalled its own since then | Chosen. It needs no new format. An hour without equal digests is looked up as before. |

Equal digests were expected to be rare under load, as equal coverages are. But replicas fold the same deliveries within milliseconds, and any of four samples may match any other.
At 29,000 events/s, four audits of 2.2M events made exactly one lookup per event. Each audit logs that count; it was not measured at the peak rate. The gain in CPU time was not measured either.

A peer whose digest is right and whose rows are wrong passes the audit. The `raw_rows` check finds it, before any statement and in [scheduled runs](bugs/recount-omissions.md).

The audit's reads now use the backlog's pacer, one per site group. In simulation, on a link of three times the write rate, rereading 20 s of logs took under 13.4 s, and fresh batches at most 1.8 s.
