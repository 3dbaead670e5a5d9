# How a replica catches up

**Problem.** A replica can get missing batches from a mirror, from a peer's rows or from a peer's
files. The costs differ by orders of magnitude. These are estimates for 16 shards at mean load.

| Source | After 10 minutes down | For an empty disk |
|---|---|---|
| Mirror, from the sites | 280 million events over the links; a sixteenth is used | Impossible beyond `log_retention` |
| Rows of differing hours | 5 billion rows, because late events touch all of the last 48 hours | 88 billion rows, decoded and folded |
| Files | The whole store | The whole store, at disk speed |

The first guess was that comparing hour digests makes the peer the cheap source. Late events defeat
that. So mirrors are the default up to 30 minutes of lag, files are used when more than half is
missing, and rows cover the rest and every case in which a site is unreachable.

A row repair stops as soon as mirrors have supplied its coverage. Its trigger was too eager at
first: on a machine with a load average above 30, one timed-out read started a repair of 77,800
rows, which added load. The mirror's problem must now last 2 s too.

Not built: swapping single partitions' files, and resuming a file copy. Both need files that mean
the same on two replicas, and dictionary codes are local to a store.

## Corrupt stores

Requiring that the peer's snapshot contains the local coverage can block forever: the corrupt
replica may be the only one that folded an unacknowledged batch whose writer's disk has died. When
both peers are ready, the local store is treated as an empty disk instead.
