# Placing advertisers on shards

## Problem

Events are sharded by identity, so every report calls every shard, and a replica serves a third of all reports at
any cluster size. On real processes with one core each, eight shards answered 956 small advertisers' dashboard
queries a second, and one shard 1,340. Both still spent part of their CPU on JIT compilation.

## Options

| Option | Outcome |
|---|---|
| **Identity:** every advertiser on every shard | Built. Kept for the durable copies. |
| **Subset:** an advertiser on 2 shards, and a list of large ones on all | Built: `benchmarks.scale.SubsetPlacement`. It lost. |
| **Home:** identity, plus one dispensable copy of each small advertiser | Built. Chosen from 16 shards on. |
| Caching closed periods, validated against the shards | Not built. By the generator's ranges, about 60% of dashboard queries touch the last three days, which late events keep changing, so they would still call every shard. |
| Batched subqueries | Not built. They save only messages, which were about a fifth of a profile at 16 shards. Each shard would still plan, scan and return groups. |

## Measurements

`bin/benchmark placement --output-dir D --events 6000000 --seconds 3`, seed 226788903: one run on a busy 2-core
machine. The production stores, engines and coordinators run in one JVM, one thread for each node, without HTTP, TLS or
mirrors. **Rates and latencies are derived from thread CPU times.** A rate is queries per CPU second of the busiest
node; a latency adds the two busiest nodes' CPU for one query. The data is the same at every size. All nine
configurations gave the reference's rows for 100 queries.

| | Shards | Identity | Subset | Home |
|---|---|---|---|---|
| Small advertisers' dashboards per second | 4 | (7,000) | 24,200 | 32,100 |
| | 16 | 18,700 | 48,500 | 65,600 |
| | 64 | 4,100 | 182,000 | 165,000 |
| Their CPU, ms each | 16 | 2.2 | 0.68 | 0.43 |
| | 64 | 15.0 | 0.62 | 0.55 |
| All dashboards per second | 4 | (980) | 1,880 | 2,880 |
| | 16 | 1,710 | 1,730 | 1,600 |
| | 64 | 850 | 1,330 | 1,360 |
| Whole mix, p50 / p99 ms | 16 | 1.5 / 50 | 1.2 / 47 | 1.1 / 55 |
| | 64 | 2.3 / 120 | 1.5 / 115 | 1.9 / 111 |
| Rollup bytes per event and replica | 16 | 1.27 | 1.65 | 1.41 |
| | 64 | 0.46 | 0.81 | 0.56 |
| Copies of an event | 16 | 3 | 3 | 3.51 |
| | 64 | 3 | 3 | 3.41 |
| Busiest node's events / mean | 16 | 1.00 | 1.08 | 1.16 |
| | 64 | 1.01 | 1.28 | 1.24 |
| Sudden 30% advertiser: busiest node's ingest / mean | 16 | 1.01 | 3.2 | 4.7, then 1.16 |
| | 64 | 1.02 | 10.2 | 16.4, then 1.25 |

"Small" is the 2,900 advertisers after the first 100. Figures in parentheses are from the first configuration,
whose code was not yet compiled. The last rows count routed events, before and after the production detector has
run. The time to detect was not measured; it checks every 3 s, and a 30% advertiser passes its limit within 7 s at 16 shards.

## Decision

Subset and home serve small advertisers about equally. They differ when an advertiser grows. Deduplication needs all copies
of an event on one shard, so widening a subset needs every mirror to agree, for event times that no site has accepted
yet. That is over an hour ahead, and the subset stays hot until then. A home node drops an advertiser alone and at once,
because the shards have everything. The price is a sixth more folding and disk, a second split in the mirror,
twice the idle traffic, and one more copy to reconcile. Below 16 shards a small report costs a few
milliseconds anyway, so the default has no homes there.

## What did not work

- **The whole dashboard mix does not scale under any placement.** A quarter of its queries are the largest advertiser's, and
  each shard returns up to 2,500 groups for one. That cost grows with the shard count, and dominates. A node also cannot take
  more than a fixed fraction of a shard, so the share of events with a home falls from 62% at 4 shards to 41% at 64.
  Smaller first rounds of the top-N are the next thing to try.
- **A first run showed a gain of 25 times at 16 shards,** and of 3 times for the whole mix. Identity ran first, on cold code, at 12.8 ms a query instead of 2.2.
- **Denser placement was expected to shrink rollups.** It enlarged them, presumably because more advertisers pass the size at which
  a rollup is built. This data is far sparser than production's, so the run does not settle rollup size there.
- **The first version counted all advertisers' rows with one plan,** which would hold millions of scans on a full shard, and
  checked every shard twice a second during a copy, which took a fifth of a 1,002-node simulation's CPU.

## Home replicas were removed in 0.2.0

A home replica is a second store with its own coverage, so it can disagree with the shards: after a site lost a batch, it did
so until a periodic comparison reached the right shard. Every change to watermarks, conflicts or repair also had to be made and
tested twice. Its gain was query rate that the target does not need: 16 shards reach 18,700 small queries a second without it,
against a planned 500. Commit a66a132 is the last release commit with home replicas, the subset placement and
`bin/benchmark placement`. A node now deletes `data_dir/home` when it starts.
