# Joining batches before the split

**Problem.** A mirror split each site batch by itself. On 64 shards a request of 300 events became batches of five rows, each with its own tuple tables, and every
replica decoded a frame for each, even an empty one. The parts were not compressed, so a mirror sent six times what it fetched: by the run's totals, about 370 MB/s each during the
[full-size replay](full-size-runs.md).

## Design

A mirror joins the batches of one fetch, with one lookup for each of their tuples, splits the result, and compresses each part. A `BatchFrame` keeps the row count of each
original batch. Where one batch must be treated alone, the replica divides the frame again: for a batch that it already has, the retention barrier, a damaged or archived day, and an error.
A frame without rows takes no worker. From 84 shards on, a mirror also delays fresh responses so that it sends about 1,000 a second, as it already did without data.

## Measurements

Thread CPU ns per event for the mirror's split plus three times a replica's decoding and dictionary lookups, with a warm dictionary; and the bytes that one replica gets.
A fetch has 15,000 events, or 3,000 for requests of 300. These are single runs on different cores of a busy machine. The rows for one shard run the same code, so they show the noise.

| Events a request | Shards | Separate: ns | Bytes | Joined: ns | Bytes | Joined, with LZ4: ns | Bytes |
|---|---|---|---|---|---|---|---|
| 5,000 | 1 | 411 | 55 | 455 | 55 | 442 | 55 |
| | 16 | 829 | 108 | 953 | 99 | 891 | 65 |
| | 64 | 1,109 | 124 | 908 | 112 | 1,236 | 75 |
| 1,000 | 1 | 548 | 64 | 556 | 64 | 602 | 64 |
| | 16 | 905 | 127 | 702 | 99 | 1,180 | 65 |
| | 64 | 1,341 | 146 | 786 | 112 | 1,058 | 75 |
| 300 | 1 | 712 | 72 | 704 | 72 | 446 | 72 |
| | 16 | 1,099 | 143 | 873 | 115 | 1,229 | 76 |
| | 64 | 1,889 | 177 | 1,035 | 132 | 1,514 | 90 |

Joining pays for small parts, and not for 5,000 events on 16 shards. LZ4 costs about 0.3 µs and spares three copies of 35 to 40 bytes the encryption, two kernels and the handoff log,
which are not in this table and are estimated at 0.15 to 0.2 µs. It was chosen for the mirrors' network cards, which now carry 40 to 50% less, and for the caches, which hold that much more.

## The replay

One mirror of a group's three must deliver 1.7M events/s. One process ran real site logs, one mirror with a heap of 10 GB, and 48 readers that discard their rows, with a delay
between site and mirror, no sockets and no folds. The log had 15M events in batches of 1,000, in the page cache. Single runs on four busy cores:

| At a round trip of 250 ms | Events/s after the first 3 s | Disk threads, µs per event |
|---|---|---|
| A window of a quarter of the lane's cache; a file is read whole to index it | 1.5M to 1.7M | 0.11 |
| Three eighths; a file is indexed by its headers | 1.5M to 2.3M, about 1.9M | 0.08 |

At 20 ms the first reached 2.4M, so the window was the limit. The second change matters for a log that is not cached: fetches go to all three nodes, so each read the whole log
once more than it served. Neither a cold disk nor a real link was measured.

## What stands in the way

The data's share of the cost on many shards is under 1 µs. The rest is messages: every replica reads 18 mirrors four times a second, however few events they have. In one process without sockets,
48 replicas at 150,000 events/s spent 1.2 cores on their event loops, or about 0.3 ms for each response, with or without joining. That profile is flat: JSON is about a fifth, sleeping and waking 14%,
and the rest is coverage arithmetic and the fold's steps. On separate machines, loops and network threads took an estimated 5 µs an event at the peak, after subtracting the reports' share.

| Option | State |
|---|---|
| A mirror sends to one replica of each shard, which relays the responses of its mirrors together | Not built. It divides a mirror's work by three, and leaves a replica 10 messages of 18. |
| One stripe for a group below about 1M events/s | Not built. It divides the messages by three, but all replicas must switch together, or batches cross the link twice. |
| `mirror_poll_interval=500ms` | Halves the messages, and adds about 250 ms until an event is visible. Not measured. |
| Dictionary codes that last for a stream, instead of tuples in each batch | Not built. It could save only part of that 1 µs. |

[Workers](mirror-workers.md) have since replaced the stripes.
