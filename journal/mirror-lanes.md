# Mirror lanes and pacing

**Problem.** A replay of six hours shares one link with fresh events, which must stay visible within
5 s. Each byte should cross the link once, although every replica of every shard wants a part of it.
All delays below are maxima in simulated time, with a 250 ms round trip and 180 KB/s of writes.

## Fresh lane: inventory rounds instead of long polls

The first plan was a long poll on each writer's tail. It was dropped before it was built. Inventory
rounds are needed anyway, four times a second, and they name the new batches. Fetching those costs
one more round trip, but fetches overlap by themselves, any node can serve them, an idle stream
costs nothing, and a paused writer needs no special case. Measured: 0.65 to 0.70 s healthy, and
0.70 s with a site node paused or killed.

The price is a floor of up to 250 ms on a fast link. Idle polling also had a cost that the design
missed: on real processes a cold request took about 2 ms of CPU at each end. Groups without a write
for 5 s are now polled every 1.25 s. The first write after a pause then takes up to 1.55 s.

## Backlog lane: a read-through cache

Replicas send the coverage that they lack. The mirror fetches the union and keeps a chunk until no
active reader lacks it. The alternative, evicting by age, lets the fastest replica push out what the
slowest still needs, and the link then carries the backlog up to once per replica. With a 4 MiB cache
and an 18 MB backlog, the link carried 1.00 bytes per saved byte, as it did with 64 MiB.

## Pacing

Separate connections do not help when they share the link's queue. The window follows the delay of
inventory rounds, as in LEDBAT, but against an absolute limit (600 ms). A minimum-delay estimate
would drift upward during a half-hour replay, and is wrong after a route change.

| Initial window | Link = 2 x write rate | Link = 4 x write rate |
|---|---|---|
| 256 KiB (first guess) | 5.7 s | 2.6 s |
| 64 KiB | 2.5 s | 1.7 s |

In the second half of each replay the maximum is 1.5 s. So the start was the problem: the window
doubles before the first delay sample returns. The replay ends within 1.2 times the link's limit.

At 1.5 million events/s on a saturated 32-core machine, the watermark stood still for 35 s although
the backlog was only 9 s of events. The pacer also watches the age of unfetched fresh batches, and
that age grows when replicas are slow, not only when the link is. So it would shrink the window for
the very gap that held the watermark. Time spent waiting for readers no longer counts. This cause
was found by reading the code; the effect of the change is not measured.

### The second pacer

On real processes, fresh events took 6.6 s on a narrow link, and a 48 s cut drained in 5.7 s instead of 4 s.
The simulator had hidden three things, because it has no connections and one shared queue.

1. Reconnecting took up to 1 s of backoff. The limit is now 200 ms.
2. Events saved between the end of the cut and the first inventory are backlog, and only one fetch in
   three took the newest. Now seven in eight do, until they reach batches that are 10 s old.
3. A link that queues per connection never delays inventories, so the window grew unchecked and the
   backlog took half of the link. The window is now the recent delivery rate times 600 ms, as in BBR,
   which also grows up to eightfold per round trip. Late fresh batches throttle the backlog directly.

Three runs each, with one site and one shard at 120,000 events/s. Each row had its own 8-core machine.

| Changes | `narrow-link` freshness p99 | Its drain | `replay` drain | Its freshness p99 |
|---|---|---|---|---|
| None | 2.8 to 3.5 s | 6.4 to 7.1 s | 4.4 to 5.5 s | 2.7 to 5.1 s |
| 1 | 2.7 to 3.2 s | 6.3 to 7.0 s | 3.4 to 4.1 s | 1.9 to 2.1 s |
| 1, 2 and 3 | 2.0 to 2.2 s | 7.9 to 8.4 s | 3.1 to 3.5 s | 1.6 to 2.0 s |

Changes 2 and 3 alone gave 3.4 to 8.8 s of freshness and drains of 7.3 and 7.5 s, but on a slower machine that
was overloaded before any cut, so their separate gain is unknown. `separate-machines.md` has what real TCP added.
With all of that and a faster fold, six sites on 32 cores gave 1.9 s instead of 6.6 s, and 2.8 s instead of 5.7 s.

## Failover

Moving to the next candidate after any failure was wrong. At start-up, one refused connection sent
replicas to different mirrors, and four shards fetched 1.44 bytes per saved byte over 10 s. One
retry after a quick failure, together with probes every 500 ms instead of every second, gave 1.00.
The shorter probe interval also cut the delay behind a mirror that has lost its link from 6.5 s to
5.0 s. A paused or killed mirror costs 2.4 s.

## Roofline

The largest site sends 450,000 events/s at peak and 1.7 million more during a replay. At an assumed
40 bytes each that is 86 MB/s, or 22 MB in flight at 250 ms. The backlog window may reach 64 MiB, or
an eighth of the cache, so the link and TCP's own window limit it first. This was not measured.

## A slow replica during a replay

A cached chunk waited for every reader, so the slowest of 48 replicas set the rate for all.

| Option | Outcome |
|---|---|
| Evict a chunk once two replicas of each shard have it | Not built. The third would read whatever is cached, and its coverage would gain a gap with each request. |
| A second cache for slow replicas, with an equal share of the link | Not built. On a link just faster than the slow replica, everybody's rate would nearly halve. |
| A second cache that gets the window which the others leave, and at least an eighth | Chosen |

In `MirroringTest`, the two fast replicas finish after 4.7 s and the slow one after 37 s. The backlog crosses the link 1.99 times.
