# A site log without a leader

## Problem

A site must acknowledge after two fsyncs, keep going when one of three machines dies or pauses, and
survive a machine that returns with an empty or old disk. Reports are functions of the set of events,
so nothing needs a total order.

## Options

| Option | Evidence | Outcome |
|---|---|---|
| Kafka 4.4, three brokers, `flush.messages=1` | On a 2-core machine, pausing any broker stopped writes for 9.7 to 11.7 s, or 1.5 to 4.5 s with a 1.5 s broker timeout. Retention deletes unmirrored data. | Rejected |
| A Raft library | Not built. Pauses at each election, and assumes that a disk never goes back in time. | Rejected |
| One stream per process start, replicated by its only writer | An exhaustive model of one event, any restarts and one damaged disk at a time is safe in all 2,357,740 states, and has a counterexample of 6 to 8 steps without any one of the four rules. | Chosen |

The price is a protocol of our own, which is why the simulator exists (simulator.md).

## Storage decisions

These were decided by estimate; the alternatives were not built.

- **Files per stream.** One interleaved file would need one fsync instead of three, but an index entry per
  batch: 1.4 GB of heap for a day at 1,000 batches a second.
- **The range is in the file name, and the index is derived.** A start lists the directory and reads only
  unsealed files. The first read of a sealed file scans it, so a backlog is read twice, the second time
  from the page cache. There is no footer format to recover.
- **One replication request in flight per peer.** Pipelining would save at most one round trip, but
  reordered requests would fragment the peer's files, and its fsync is serial anyway.
- **Salvage instead of discarding a damaged file.** Three disks can each have a flipped bit in a different
  record of the same range. Recovery from torn writes uses the same function. Its first design rewrote
  the file, which would have kept a node with a full disk from starting.
- **Damage restarts the catch-up.** A node that merely dropped a corrupt record from its inventory could
  form a checkpoint with the node that never had it.
- **Retired streams are never forgotten.** Forgetting them would bound the inventory, but an empty
  replica would then contain a checkpoint. They are sent only when they change: with 100 of them the mean
  idle message stays under 300 bytes (`RetentionTest`).

## Cases outside the model

- A peer can finish the fsync of a replaced writer's batch after the replacement has caught up from it. It
  therefore checks the writer's generation again before it confirms.
- A replaced machine that has not heard of its replacement, and a peer that restarts empty with an old
  configured topology, could together acknowledge a batch. That is two damaged nodes at once and is not
  prevented: switch replaced machines off.
- The first version released an append's share of `log_max_pending_bytes` at its timeout while the record
  stayed queued, so a stalled disk leaked 32 MiB every 10 s. Review found this; the simulator does not
  check memory.

## Roofline

The busiest site's peak is 450,000 events a second, by estimate 15 to 20 MB/s of encoded batches. The floor of
an acknowledgement is one fsync. With all three nodes on one disk, the median was 1.26 ms against a bare fsync
of 0.36 ms, and group commit raised throughput from 35 MB/s with one client to 224 MB/s with 64. A worse run,
on another machine and four times as long, gave 1.81 ms against 0.84 ms, and 26 and 87 MB/s. A silent peer
lowered the median, because the shared disk had one writer fewer. With that margin nothing was tuned; the
copies in `LogRecord` and in reads are about half of a site node's allocation and would be the first target.
