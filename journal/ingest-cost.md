# CPU cost per event, over all six copies

**Problem.** The goal is about 3.5 µs per event, no more than release 0.1.0 for NDJSON, and half of one ClickHouse's cost for columnar batches.
**All three are missed.** An estimate had expected most of the gain from fewer flushes, an audit by digests, one split per batch and one fold per shard.

## Where the time goes

[Performance](earlier-performance.md#ingest) has the comparison with 0.1.0. Sites cost as much as they did in a backfill, and 1.0 to 1.3 times as much live.
Central nodes cost 1.3 to 1.4 times as much in a
backfill, and 1.6 to 2.2 times in the live phase, with its few reports. This is a profile of the three central nodes from their start, over 38M events, most of them at
700,000 a second, on 16 cores of a shared machine:

| Work | Share | µs per event and replica |
|---|---|---|
| JIT compilation, which does not grow with the events | 31% | 1.03 |
| Building cubes | 23% | 0.77 |
| Decoding and folding | 12% | 0.40 |
| Event loop and network | 11% | 0.38 |
| Flushing | 9% | 0.29 |
| Merging segments | 2% | 0.06 |

Cubes cost more than folding and flushing together. They stay, because a shard's queries take tens of cores and its ingest less than one.

## At production's rate

One shard at 29,000 events/s in batches of 300, from two sites through six mirrors, with an audit every 30 s and 11 reports a second. Around its second minute a
replica still spent 39% of its CPU time on JIT compilation. Cubes took 23%, the event loop and network 17%, and folds and flushes 7%. The whole run of 88 s cost
130 µs per event over nine nodes. Fixed costs dominate so short a run; the steady state was not measured.

## Options

| Option | Result | Decision |
|---|---|---|
| [Audit by digests](reconciliation-and-statements.md#auditing-by-digests) | One lookup per event instead of three | Built |
| Flush six times less often | Two clusters side by side at ten times production's rate, with `store_flush_interval` at 1 s and 6 s, saturated their 16 cores. Folds, flushes and compaction took 252 and 217 CPU seconds, of which merges took 49 and 26. All nodes together took 749 and 728. | Not adopted. The gain is 3% of the total, or under 0.05 cores per production shard. An open day would have five times the segments, which the lookups of late events iterate over; that cost was not measured. |
| Split a batch once | A mirror already decodes and splits each batch once for all shards, in [121 ns per event](shard-scaling.md#tried-and-dropped). Only the audit routes it again, deliberately without the mirrors. | Nothing to remove |
| Fold once per shard, and ship files | Not built; this is an estimate from the profile. Peers must still fold to answer about fresh events. Each would save flushes, merges and cubes (1.12 µs), and pay about 0.1 µs to copy and 0.15 to verify. That is 1.7 µs per event, or 0.05 cores per production shard. | Not adopted for open days, since it needs a leader and its failover. Closed days are built once. |
