# One mirror for each group, with workers

**Problem.** A site group had three mirrors, one for each site node's streams, at any rate and cluster size. On separate machines with 2 cores and heaps of 2.4 GB,
at 94,000 events/s for each shard, 16 shards kept up and 64 did not: 4.5M of 6M events/s arrived, while the central nodes used a quarter of their cores.

| Samples of that run | 16 shards, 1.5M/s | 64 shards, 6M/s |
|---|---|---|
| Log bytes of the largest group, for each of its mirrors | 9 MB/s | 37 MB/s needed |
| The busiest mirrors | 9 MB/s, at a third of the machine | 21 to 30 MB/s, with the machine saturated |
| Nodes that fetched over 1 MB/s | 18 | 34 to 83 |
| Nodes that were slow or stale | 0 | 47 to 73 |
| Fetched in all | 97 MB/s | 420 to 680 MB/s, of which about 300 were folded |

A saturated mirror is slow, so it gave up its role, and the next candidate became saturated. Replicas disagreed about the mirror meanwhile, so batches were fetched twice, and
coverages got gaps. The bulk load of 16 shards did the same. The first guess, that the messages of 18 mirrors times 192 replicas were the limit, was wrong: they cost CPU time, but not the rate.

## Options

| Option | Outcome |
|---|---|
| A relay in each zone or shard, which forwards the parts of all mirrors together | Not built. It saves a mirror two thirds of its sending, but not the split. Every byte passes another node, and a replica still handles 18 headers. |
| More stripes, by blocks of offsets | Not built. Each adds four messages a second to every replica, and stripes of unequal speed leave a gap in all coverages for each block. |
| One or three stripes, by the rate | Not built. It helps only below the rate at which the run failed. |
| Three stripes, with every second small response skipped and adjacent chunks joined | Built first, and the skipping and joining remain. They halve the messages, and leave the limit. |
| One mirror that plans, and workers that fetch, split and serve | Chosen |

## Design

A chunk is either in the mirror's memory or at a worker. Lanes, pacing, hedging and eviction treat both alike, so there is still one plan for each group, and
coverages get no more gaps than its window has. A response names the worker, and the replica reads its part there. Stripes are gone.

- **Turns.** A worker gets 4 to 16 MB in a row, so a replica's messages follow the bytes and not the number of workers.
- **As few workers as needed.** Each node has a leaky bucket of 4 MiB/s per core, a third of what saturated the machines above. The first workers in rank take all turns that
  their buckets allow, which keeps their long-distance connections warm. A worker reports its level, so groups that share it give it less.
- **Failures.** A replica that cannot read from a worker asks the mirror to do so. That serves a replica which alone is cut off from the worker, and it means that only the
  mirror's own failed read makes it fetch a chunk again.
- **Zones.** A worker sends each shard's part to its three replicas, so each byte enters a zone once, as before. `FanOutTest` checks that. On real processes, with two shards
  and workers, the two other zones together got 2.12 bytes for each byte from the site.

## Measurements

Simulated time, with 64 shards, one group that writes 101 MB/s from the first second, a round trip of 250 ms, caches of 64 MiB, and nodes that split 25 MB/s.
Messages have a fixed cost there, and bytes on the network have none. Single runs.

| | Three stripes | Workers, first version | With spares in the windows | With both lanes' memory too |
|---|---|---|---|---|
| Fetched, in seconds 12 to 16 | 69 MB/s | 69 MB/s, still rising | All, in seconds 8 to 12 | All |
| Oldest watermark at the end | 6.1 s, growing | 11.7 s, growing | 1.5 s | 1.7 s |
| Workers | | 12 | 36 | 30 |
| Reads per second and replica | 12 | 14 | 45 | 25 |

**The first version passed all small tests and failed this one.** Its window grew only with the active workers, and a worker's share of it carried 6 MB/s at this round trip,
less than the 8 MB/s from which the next one is used. Now the spare workers count too, and a full window asks for spares. Then turns ended early for lack of memory, which doubled the messages,
so a worker's chunks may use the shares of both lanes. The step from nothing to the full rate delays events by up to 3.5 s, and fetches about 60 MB twice.

A replay of 1.2 GB on 16 such shards, with nodes that split 37 MB/s, fetched 116 MB in its first 4 s and the rest in the next 4 s, each byte once. That is about 5M events/s at 250 ms.
Fresh events took at most 2.5 s.

## What stands in the way

- Each turn costs one message for each replica, so the messages per event grow with the shards: about 90 a second for each replica at 6M events/s on 64 shards, by the last column, against 72 with three stripes.
  Longer turns would add their own duration to the time until an event is visible.
- The simulator has no TCP. A new worker's first fetches on a long link are slow, and may be repeated elsewhere until its connections are warm.
- In one pause of a zone, 40 ms from the others, the 250 ms site's watermark stood for 15 s; other losses of a zone took under 4 s. Its successor already mirrored the largest group,
  and fetched the gap of 3 s at about 2 MB/s. That matches the backlog's tenth of the fresh bytes, which applies while fresh batches are late, but it is not reproduced.
  Successors now avoid other groups' mirrors. A gap of the last seconds should probably be exempt from that limit too.
- A mirror answers all replicas, at most 1,000 times a second, and plans each chunk. Several hundred shards need a second level.
