# Serving tables across the cluster

[docs/serving-tables.md](../docs/serving-tables.md) describes the result. This entry has the choices behind confirmation, placement and routing, the first
measurements, and what remains. The file format and the scan are separate decisions, and [the path of a report](serving-routing.md) has since been redesigned.

## Problem

Every report runs on all shards, and each plans, scans and returns the same groups. A table that sums the shards reads each group once, but it is a second copy of
the figures, and release 0.1.0 removed such a copy because it could disagree with the shards ([placement](placement.md)). So the question was how a report can
prove, cheaply and every time, that tables plus what the shards add count each event once.

## Confirmation

**The shards say what they left out, and the coordinator adds it up.** A shard's snapshot divides into seals and unsealed rows. For each day it returns the digest
of the advertiser's sealed events. Digests are sums, so their total must equal the table's. No shard needs to know a table, and no table names a shard.

| Option | Outcome |
|---|---|
| One digest of the whole seal for each shard, from the footers | Free, but any reseal or purge invalidates every advertiser's table, and a split invalidates all. |
| Send each shard its expected digest | The other shards would not know of a mismatch, so the report restarts anyway. It also ties a table to one topology. |
| Digests by advertiser in the segments' footers | The best in the end: no window in which a new seal is unknown. It is a format change, and old seals would still need the next option. |
| **An index by advertiser, computed once for each seal** | Chosen. It reads the live rows once, and is kept in a file that the seal's digest names. |

A purged advertiser's digest is empty, and an expired day has none, so both disable a table in the same snapshot that hides their rows.

Only the replica that the session chose is asked. Trying its peers after a mismatch would help during the few seconds in which replicas hold different seals, at the
price of a second kind of failover. The day goes to the shards instead.

## Signed parts

The merge is wrong on signed parts in three ways: a shard drops a group whose counts are 0, the merge keeps a group whose total is 0, and the bounds assume
non-negative counts. Rather than weaken every proof, **no signed part reaches the merge.**

- The delta is one complete, unordered selection in which a group is present if any of its five sums is not 0. The engine already had that rule for sparse sums.
- It goes to the holder of the rows that it corrects. For partitions it is also grouped by publisher, and routed by that hash.
- The holder adds it before anything else, and drops empty groups. Its groups are sums of real events again.

The alternative was to keep deltas on the coordinator: fetch the top N + K from the tables, and look up the K corrected groups. It needs nothing of the tables, but
scans twice, and its cost grows with K. It was not built.

Open days are ordinary parts, fetched in the same call as the delta. A report therefore costs one call for each shard, as before, plus a lookup and a scan on a holder.

## Placement

| Choice | Why |
|---|---|
| 256 buckets of advertisers, not a table for each | Files, summaries and idle work do not grow with the number of advertisers. Confirmation is still by advertiser, so a stale bucket keeps serving its unchanged ones. |
| Large by share of the day, not by a row count | A fixed count makes half of production's advertisers large, or none of a small installation's. |
| Partition counts that are powers of 4 | Each count among a report's days needs its own delta, so few should occur. |
| Rendezvous hashing, not dealing in turn | A change of nodes moves only their share, and the former holders are the next in the ranking. The load is less even. |
| Summaries in day groups | The first version had all summaries of the largest advertiser on three nodes, for a quarter of all dashboards. Groups spread them over twelve at no cost in space. This is by calculation; it was not measured. |
| A lookup in each report, not a cached directory | It cannot be stale, and it finds a silent holder before the shards have worked. |

An idle node sends one poll to each node in a round: 887 bytes/s on 48 simulated nodes, with the node's other idle messages. Layouts are fetched only when a seal changes, as about 256 digests
for each shard and day.

Rows are exported raw, because a position in raw rows is a simple cursor, and because a table then does not inherit a wrong cube. The verifier reads other replicas than the builder.

## Measured

**Sixteen shards in the simulator.** One thread ran all 48 nodes, so the figures are the CPU time of a whole report without sockets, TLS or thread handoffs. The data was 2M generated events
over 7 sealed days, which is 1/140,000 of production's density, with `serving_partition_rows=1000`. Each query ran both ways in alternating order. These are the last two of four rounds, of one run;
the mean of each round is given. All 2,880 pairs of answers were equal.

| CPU ms | Queries | Shards | Tables | kB sent: shards | Tables |
|---|---|---|---|---|---|
| Dashboards of smaller advertisers | 898 | 10.7, 10.0 | 6.3, 5.2 | 141, 141 | 71, 54 |
| Their ad hoc reports | 174 | 11.4, 11.6 | 7.3, 7.0 | 95, 124 | 59, 51 |
| Dashboards of the largest advertiser | 302 | 41, 39 | 22, 37 | 1,128, 1,091 | 357, 1,330 |
| Its ad hoc reports | 66 | 45, 54 | **80, 62** | 728, 1,061 | 2,407, 1,216 |

At this density keys hardly repeat, and tables read more rows than the shards' cubes, so this shows only the cost of coordination.

- A smaller advertiser's report still sends about 50 messages. Most are the calls to 16 shards that have nothing to add.
- The largest advertiser's ad hoc reports got slower, and send two times the messages. A top-N whose groups lack the publisher looks its candidates up on every holder, and 64 partitions are on more nodes than there are shards. Encoding
  and resolving those lookups shows in the profile; its share was not isolated.
- Building took 87 s, or 44 µs per event, for 2,877 tables. Exporting took over three times as long as building: each partition reads all of the advertiser's rows, twice.

**Four shards of real processes,** 15 JVMs on 3 cores, with 4M events over 8 days. 2,565 tables were built, verified and copied in 105 s. All copies took 68 bytes per event, where the stores took 169.
Three pairs of runs of 700 dashboards gave equal rows. Their CPU time was 157, 72 and 74 ms on the shards, and 89, 74 and 53 ms with tables. Compilation and idle work dominate those, so they show no gain.
The median latency was 4 to 13 ms **higher** with tables in the two warm pairs. A report now has three round trips in a row instead of one.

## What went wrong

- The gauge of pending builds counted every locally sealed day without a layout. Simulation seed 341 gave one replica a fast clock, so it sealed an open day, and the gauge stayed at 1. It now counts a seal only until a poll has seen it.
- A holder's silence was first measured in time, so a pause of the coordinator would have failed all of its scans. Probes are now counted.

## Remaining steps

Shards without a delta are [now skipped](report-round-trips.md). Still open, beside [the gaps in a report's path](serving-routing.md#what-stands-in-the-way):

- Reconciliation runs do not recount tables. Each node recounts [a sample](open-day-tables.md#open).
- Archived days do not use tables.
