# Fault scenarios

One cluster runs all scenarios, because starting and warming 24 JVMs takes longer than most of them. The figures are [below](#runs-of-earlier-releases).

## Runs that gave no figures

1. The first printed only at the end, and was stopped by its time limit. It did show that the log audit was slow: it
   sent one batch at a time and waited for each replica's fold queue. Eight batches now overlap; the gain is unmeasured.
   Scenarios now print as they end.
2. The second was killed on a machine where another cluster was still running, probably for lack of memory.

## Changes to the load driver

- The flood's and the overload's requests run on virtual threads. `Thread.start` waits until the new thread has had a core,
  and a burst that needed 700 threads put the schedule up to 580 ms behind. Requests are still timed from the schedule.
- The closed loop that measures capacity divided its answers by a time that included the wait for its last query. One
  slow query after a 3 s loop made that 240 to 470 queries/s, so the overload was less than fivefold. It now counts the
  answers within the 3 s, which raises both the offered rate and the rate that 80% refers to.

## Open misses

- **Query flood.** The simulated overload test predicted 81 to 122 ms for other advertisers; real processes gave 45 to
  6,205 ms, and slow refusals. `query-admission.md` has the causes, the fixes and what is still missed.

`mirror-lanes.md` has the causes and fixes of the misses in `narrow-link` (6.6 s) and `replay` (5.7 s).

## Release 0.4.0 on three cores

Commit a572e45e ran with `--sites 2 --shards 1 --events 500000 --event-rate 5000 --query-rate 10 --seconds 6 --warmup-seconds 30` (seed 756256391). Nine nodes and the driver shared three cores of a machine whose
load average was 20 to 170. The totals of 1.7 million live events were exact, and only the flood and the overloads had refusals. The latencies show that machine: before the scenarios, report p99 ranged from 0.3 to 2.8 s.
Two attempts with two shards and 20,000 events/s, at load averages above 300, ended when a request timed out.

| Scenario | Result | Report p99 before and during it, ms |
|---|---|---|
| `pause`; `kill` | Slowest acknowledgement 102; 208 ms | 2,839 to 2,569; 2,816 to 401 |
| `restart` | Ready after 15.5 s, and then a lag of at most 0.8 s | 256 to 856 |
| `replay`; `narrow-link` | Cuts of 48 and 12 s drained in 3.7 and 7.6 s; freshness p99 3.0 and 4.0 s | 537 to 701; 418 to 1,079 |
| `rebuild` | 64 MB in 11 s | 387 to 1,072, and 4,833 afterwards |
| `late-burst`; `slow-clients` | 10,000 late events counted exactly; no unanswered report | 2,068 to 1,606; 396 to 538 |
| `query-flood` | 13 of the flooder's 14 dashboards answered | Of the others: 487 to 3,327 |
| `query-overload` | 52 answers/s of a capacity of 63; refusal p99 1,338 ms | Of the answers: 4,311 |
| `ingest-overload` | 10 requests/s of a capacity of 15; refusal p99 195 ms | |

## Runs of earlier releases

The command was that of [the manual](../docs/scenarios.md).
These are from one run of that command on a 32-core machine (commit c18d89e, seed 1062631431). The peak of 800,000
events/s and 100 queries/s used 11 to 15 cores. Totals were exact after 136M live events. A phase has only 600 reports,
and the p99 of the phases before the scenarios ranged from 78 to 243 ms, so a ratio near 2 is within the noise.

| Scenario | Target | Result |
|---|---|---|
| `hot-advertiser`: one creative takes 30% | Busiest replica within 10% of the mean | 1.1% |
| `late-burst`: 1.6M events over 48 h | Exact; report p99 rises by at most half | Exact; 211 to 274 ms |
| `ingest-overload`: five times the padded requests that one node can parse | 80% of capacity; refusals within 50 ms | 121%; p50 2 ms, p99 11 ms (release 0.2.0, one site and shard on 16 cores) |
| `restart`: a central node restarts under load | Lag of at most 2 s | Ready after 9.6 s, and then at most 0.6 s (the same cluster, at a production shard's peak of 100,000 events/s) |
| `kill`, `pause`: one site node and one central node | No acknowledgement over 250 ms; no failed report | 31 and 105 ms; none failed |

`replay` ran once at 400,000 events/s (commit 32a131f, seed 1862651393), with exact totals.

| Scenario | Target | Result |
|---|---|---|
| `replay`: the largest site is cut for 48 s; during the drain a central node is killed and the link cut for 1 s | Drained in 4 s; freshness p99 5 s; report p99 at most doubles | 2.8 s; 1.6 s; 187 to 110 ms |

`rebuild` restarts a central node with an empty disk. It ran three times at 400,000 events/s after 30 s of warm-up (commit 118c77e),
with exact totals. The disk's speed is that of `dd` with `conv=fsync` before each run.

| Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 630 MB copied at half of the disk's speed: **missed** | 325 of 1,700 MB/s | 369 of 1,500 MB/s | 212 of 1,400 MB/s |
| Report p99 at most doubles until the node is ready | 69 to 67 ms | 37 to 50 ms | 111 to 105 ms |
| Report p99 in the next 12 s | 69 ms | **79 ms** | 98 ms |
| Time from its start until it is ready | 5.7 s | 5.2 s | 7.1 s |

`split` divides the first shard among six new nodes. In [one run](replica-repair.md#speed-of-a-rebuild-and-a-split) with 20M events it took 52 s, with exact totals
and no failed report. All nodes shared 16 cores, and report p99 rose from 44 to 627 ms, so the target of at most doubling was **missed**.

The next two ran once at 800,000 events/s, with requests traced, in [version F](query-admission.md#where-the-rest-of-the-time-went)
of query admission (seed 1335865373, exact totals).

| Scenario | Target | Result |
|---|---|---|
| `slow-clients`: 2,400 stalled uploads | No failed request | No report failed; their p99 went from 102 to 68 ms |
| `narrow-link`: a 12 s cut drains over 1.5 times the peak's bandwidth | Freshness p99 5 s; report p99 at most doubles | 1.6 s, but see [real links](history-check.md#runs-of-release-010-on-66-machines); 66 to 65 ms |

`pushback` ran on 2 cores with one site. With `max_outage=30s`, writes were refused after 29 s with `Retry-After`, and
accepted again 1.8 s after the link healed. The disk reserve refused and resumed them too.

`reconcile` times a full reconciliation and a month's statement. [Billing](earlier-performance.md#reconciliation-statements-and-raw-events) has its results.

### Query overload

These figures are of the admission control before release 0.4.0. The [journal](admit-once.md#nodes-that-share-their-cores) has smaller runs of today's.
They ran on a 32-core machine whose cores all nodes and the driver shared, with data on a memory file system: one site, two shards, 15M events
of history, 200,000 events/s and phases of 4 s. The three runs of a scenario used the same processes, which were still compiling during the first.

- `query-overload` offers five times the capacity that a closed loop of 64 clients measures over 2 s.
- In `query-flood`, the large advertiser offers 1,000 ad hoc queries per second.
- In `query-results`, it offers 50 reports of a million rows per second.

| Scenario | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `query-overload` | Capacity, and queries sent, per second | 933; 4,665 | 1,087; 5,435 | 1,282; 6,407 |
| | 80% of capacity answered: **missed** | **72%** | 95% | **78%** |
| | Answered dashboards' p99 within 1 s | 924 ms | 611 ms | 594 ms |
| | Refusal p99 within 50 ms | **458 ms** | 39 ms | 46 ms |
| `query-flood` | Others' p99 at most doubles: **missed** | **27 to 102 ms** | **36 to 73 ms** | 42 to 72 ms |
| | Refusal p99 within 50 ms | 22 ms | 11 ms | 13 ms |
| | Its own dashboards are answered; their p99 | All; 144 ms | All; 67 ms | All; 73 ms |
| `query-results` | Others' p99 at most doubles: **missed** | **31 to 976 ms** | **37 to 167 ms** | Not finished |
| | Refusal p99 within 50 ms | 29 ms | 23 ms | |
| | Its own dashboards are answered; their p99 | All; 1,544 ms | All; 564 ms | |

`query-results` had processes of its own. Their first overload answered **74%** of capacity, with a p99 of **1,632 ms** for dashboards and **1,164 ms** for
refusals. Both sets of runs ended before the check of totals. So did two
later runs of `query-results` with six sites and 800,000 events/s, in which the others' p99 rose **3.8 and 6.1 times**, and almost none of the flood's reports finished.

`--node-cores` gives each central node cores of its own. The [journal](query-admission.md#two-flows-per-advertiser) has those runs.

### Expensive queries and cube builds

`bin/benchmark isolation --data-dir D --events 100000000 --shards 1 --rate 100 --seconds 10` sends the query mix through one node's admission, in
one process, without HTTP or ingest. It ran on 16 cores of a shared 32-core machine, with cached data. The mix needs 5.9 cores.

| Beside the mix | Target for its p99 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Nothing | | 171 ms | 136 ms | 144 ms |
| Its most expensive 1% of ad hoc queries, one after another | At most doubles | 182 ms | 145 ms | 163 ms |
| Builds of a cube of 30M events | Rises by at most half | 174 ms | 167 ms | 180 ms |

At this density those queries take 8 to 11 CPU seconds, below that node's threshold of 16 for the `spare` class.

### Clients and a paused node

One site and one shard with 8M events, with two query threads per node. The node is paused just before each request.

| Request | No pause | One node paused | Target for the delay |
|---|---|---|---|
| `adrollup query`, with its start-up | 1.3 s | Up to 1.7 s, in three runs | 1 s |
| `ReportClient.runQuery` | Not timed | Up to 524 ms, in six runs; 20 ms for the next queries | 1 s |
| `adrollup statement create`, with its reconciliation | 5.8 s | 9.0 and 9.9 s for a central node; 4.6 s for a site node | 5 s |
