# The garbage collector

At 1.5M events/s, a central node with G1's defaults paused for 2.9 s in 25 s, once for 1.3 s. At 455,000 events/s the
slowest queries were trivial ones that took about 200 ms, which is G1's default pause goal.

Three configurations ran twice each, in turn: `bin/benchmark run` on 32 cores, 21 nodes, 10M events of history, then
1.5M events/s and 100 queries/s from a cold start, timed for 16 s after 14 s. Answers were not checked. In the first
round the virtual CPUs waited 110 to 297 s for the host, and in the second under 7 s. Cells give the second round, with
the first in parentheses.

| Central nodes; site nodes | Mix p50, ms | Mix p99, ms | Longest central safepoint, ms | Freshness p99, s | Events per CPU second |
|---|---|---|---|---|---|
| G1; G1 | 47 (1,972) | 364 (6,563) | 309 (481) | 13.7 (4.6, at 0.64M events/s) | 58,800 (35,900) |
| ZGC; ZGC on 4 processors | 81 (1,837) | 375 (6,994) | 119 (52) | 23.2 (16.4, at 0.72M events/s) | 52,800 (42,900) |
| G1 with a 20 ms goal; Parallel on 4 processors, 192 MB young | 43 (159) | 283 (565) | 110 (227) | 11.2 (24.5) | 56,600 (53,400) |

**Choice:** G1 with `-XX:MaxGCPauseMillis=20` on all nodes. It had the lowest p99 in both rounds, for about 9% more
central CPU. Two runs are weak evidence, and the site options changed in the same runs.

Wrong guesses:

- ZGC was expected to win. It cut the total safepoint time from 3.6 s to 0.5 s, but cost 11% more CPU on a machine that
  was already saturated. It may still win on dedicated machines with idle cores.
- Site nodes were expected to gain from the parallel collector and fewer threads. They used 336 CPU seconds against 344,
  so they keep the defaults.

In every configuration the replicas fell more than 10 s behind after the cold start, probably because the query path
and 18 site nodes were being compiled at once. With 20 s at the mean rate first, freshness p99 is 366 ms, so
`bin/benchmark run` now warms up that way. The cold start itself is not fixed. Delaying C2 on large machines was not tried.

## A fixed heap size

Local nodes started with half of their maximum heap and with `-XX:+AlwaysPreTouch`. G1 shrank the heap at a remark, expanded it
again in a young pause, and touched the new pages there. In one scenario run at 800,000 events/s, the six central nodes
had more than 20 pauses of 250 to 970 ms in 70 s, and they were most of the reports' tail, also without any fault.
With `-Xms` equal to `-Xmx`, the next run's longest pause after the warm-up was 104 ms. With a heap of 3 GB instead of 4, one took 219 ms.
