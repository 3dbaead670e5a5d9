# The main job on 66 machines

## Questions that one machine cannot answer

1. With admission at the coordinator and routing by service time, do reports meet their p99 at peak ingest on 16 shards of separate machines,
   whose hosts take uneven shares of their CPU time?
2. Do replicas that fall behind in a load at the highest rate recover, and does a slow mirror still delay its site?
3. Where does the time go then?
4. Do the 250 ms link and the lossy one carry their sites' peaks at an MTU of 1,500, with CUBIC and with the shipped TCP settings? Two sites and four shards suffice for that.

[docs/full-size.md](../docs/full-size.md) has the method. All figures are of single runs. Traffic passes through tunnels that use the machines' cores,
processors differ by up to a factor of 2, and the nodes had `deploy/sysctl.conf`.

## Release 0.3.0

Measured with earlier drivers, on machines whose hosts took 6% of the CPU time at the median and 28% at p90. In the first run below they took 1 to 2% at
the median, so part of its gain is the machines'. In the second they took 3 to 8%. Release 0.3.0 was not run again.

| Phase | Result |
|---|---|
| Load of 2.5 billion events | Acknowledged in 406 s, visible in 673 s. Three replicas stayed behind for over 20 minutes. |
| 1.5M events/s, 125 reports/s | p50 111 ms, p99 7.4 s, dashboards 5.3 s, with 49% of the central cores idle |
| 1.5M events/s, 500 reports/s | p50 1.2 s; 26% refused or failed |
| A paused, throttled or lossy central node, or a killed site node | 1.9% refused or failed; 2.3% `partial` |
| Replay of 283M events | 128 s; report p99 12 s |

## First run: commit 2c2e6f2e, seed 738065171

It had [admission at the coordinator](admit-once.md), [routing by service time](slow-replicas.md), the [handoff log](handoff-log.md) and the rules for
[slow mirrors](slow-mirrors.md). The totals of 3,913,000,000 events were exact, and none of 152 checked answers was wrong.

| Phase | Took, or p50 / p99 | Dashboards' p99 | Missed | Central machines computing | What it showed |
|---|---|---|---|---|---|
| Load | 263 s; visible in 266 | | | 37% | No replica fell behind. `IdentityFilter.mayContain` had 35% of the folds' samples. |
| First reports, on cold nodes | 176 ms / refused | | 10.1% | 71% | The JIT took 46 cores, and admission took the slow code for a backlog. |
| Peak, 125 reports/s | 72 / 2,368 ms | 896 ms | 0.05% | 60% | Sealing of the load took 38 cores. A quarter of the query samples were in [one slow path](bugs/combined-dictionary-per-row.md). |
| 500 reports/s | 752 ms / refused | | 23.8% | 89% | 21% of the dashboards were refused, while 60 ad hoc queries ran until their clients gave up. |
| 5 central and 2 site machines slow | 40 / 640 ms | 304 ms | 0.01% | 33% | Sealing had ended, so this was faster than the peak. |
| One fault at a time | 33 to 41 / 464 to 576 ms | 256 to 400 ms | 0 to 0.05% | 31 to 37% | Every central node was current within 8 s of its fault's end. |
| Replay | 66 / 1,728 ms | 1,312 ms | 0.04% | 48% | Visible 81 s after the link was healed, and on the last replica 95 s after it |

Rows with faults count the reports that were sent to healthy nodes.

## Second run: commit 237c95b9, seed 29539561

The totals of 4,108,000,000 events were exact, and none of 174 checked answers was wrong. At the peak, dashboards' p99 was 0.66 s. Since the first run, ad hoc queries yield to dashboards, cold nodes queue instead of refusing,
dictionaries project in bulk, and filters are probed in batches. These changes were not run separately at this size. The operator's cut and loss came 12 s later than planned,
so the table overstates the replay by that much.

Machines' states are averages up to the 90% time. Sending is part of computing. "inf" is a machine that had not finished by the end, or a report without an answer.

| Phase | Took | Limit | Half / 90% / last | Central machines | Site machines | Why the last were last |
|---|---|---|---|---|---|---|
| load: 2,500,000,000 events, until acknowledged | 271 s | Modelled: 15 s by the largest site's CPU, about 80 s with drivers and tunnels | 202 / 271 / 271 s, over site machines | 34% computing, 55% idle, 0% disk wait, 11% stolen | 62% computing, 30% idle, 1% disk wait, 7% stolen | ap-south-2 (83% computing, 8% idle, 1% disk wait, 9% stolen; busiest threads fold 1.0, http 0.24); ap-south-3 (80% computing, 8% idle, 1% disk wait, 11% stolen; busiest threads fold 0.98, http 0.24); us-east-2 (54% computing, 20% idle, 2% disk wait, 24% stolen; busiest threads fold 1.3, http 0.36) |
| load: 2,500,000,000 events, until visible | 274 s |  | 274 / 274 / 274 s, over central machines | 34% computing, 55% idle, 0% disk wait, 11% stolen | 62% computing, 30% idle, 1% disk wait, 7% stolen | central-26 (34% computing, 55% idle, 0% disk wait, 11% stolen; busiest threads fold 1.1, background 0.48); central-14 (30% computing, 57% idle, 0% disk wait, 13% stolen; busiest threads fold 1.1, background 0.45); central-25 (29% computing, 64% idle, 0% disk wait, 6% stolen; busiest threads fold 0.98, background 0.43) |
| warm-up: 1,500,000 events/s, 125 reports/s | p50 / p99 184 / 9,216 ms; 0.08% missed |  | 184 / 2,112 / inf ms | 62% computing, 27% idle, 0% disk wait, 11% stolen | 24% computing, 62% idle, 2% disk wait, 11% stolen | Of the slowest 30 at healthy nodes: large ad hoc 20, ad hoc 7, billing 3; coordinators central-30 3, central-19 2, central-35 2 |
| peak: 1,500,000 events/s, 125 reports/s | p50 / p99 72 / 2,112 ms; 0.04% missed | Modelled: about 5 ms | 72 / 264 / inf ms | 44% computing, 45% idle, 0% disk wait, 11% stolen | 22% computing, 60% idle, 3% disk wait, 15% stolen | Of the slowest 30 at healthy nodes: large ad hoc 22, ad hoc 5, large dashboard 2; coordinators central-11 3, central-19 2, central-48 2 |
| overload: 1,500,000 events/s, 500 reports/s | p50 / p99 544 / inf ms; 14.9% missed | Modelled: about 5 ms, on about 30 cores | 544 / inf / inf ms | 79% computing, 11% idle, 0% disk wait, 10% stolen | 22% computing, 59% idle, 3% disk wait, 16% stolen | Of the slowest 30 at healthy nodes: large ad hoc 22, ad hoc 8; coordinators central-38 3, central-46 2, central-12 2 |
| after overload: 1,500,000 events/s, 125 reports/s | p50 / p99 61 / 2,752 ms; 0.08% missed |  | 61 / 304 / inf ms | 56% computing, 36% idle, 0% disk wait, 8% stolen | 22% computing, 57% idle, 3% disk wait, 19% stolen | Of the slowest 30 at healthy nodes: large ad hoc 20, ad hoc 10; coordinators central-29 3, central-48 3, central-46 2 |
| slow machines: 1,500,000 events/s, 125 reports/s | p50 / p99 59 / 1,248 ms; 0.03% missed |  | 59 / 216 / inf ms | 34% computing, 58% idle, 0% disk wait, 9% stolen | 21% computing, 64% idle, 2% disk wait, 13% stolen | Of the slowest 30 at healthy nodes: large ad hoc 26, ad hoc 4; coordinators central-28 3, central-19 2, central-44 2 |
| after slow machines: 1,500,000 events/s, 125 reports/s | p50 / p99 57 / 1,216 ms; 0.10% missed |  | 57 / 176 / inf ms | 35% computing, 55% idle, 0% disk wait, 10% stolen | 22% computing, 62% idle, 3% disk wait, 14% stolen | Of the slowest 30 at healthy nodes: large ad hoc 22, ad hoc 8; coordinators central-10 3, central-9 2, central-8 2 |
| paused central: 1,500,000 events/s, 125 reports/s | p50 / p99 52 / 3,840 ms; 0.04% missed |  | 52 / 192 / inf ms | 35% computing, 57% idle, 0% disk wait, 8% stolen | 22% computing, 66% idle, 3% disk wait, 9% stolen | Of the slowest 30 at healthy nodes: large ad hoc 27, ad hoc 2, large dashboard 1; coordinators central-44 3, central-4 3, central-35 2 |
| throttled central: 1,500,000 events/s, 125 reports/s | p50 / p99 52 / 864 ms; 0.02% missed |  | 52 / 176 / inf ms | 31% computing, 60% idle, 0% disk wait, 9% stolen | 21% computing, 62% idle, 3% disk wait, 14% stolen | Of the slowest 30 at healthy nodes: large ad hoc 24, ad hoc 6; coordinators central-14 3, central-39 3, central-47 2 |
| lossy central: 1,500,000 events/s, 125 reports/s | p50 / p99 49 / 736 ms; 0.06% missed |  | 49 / 156 / inf ms | 33% computing, 58% idle, 0% disk wait, 9% stolen | 22% computing, 63% idle, 3% disk wait, 13% stolen | Of the slowest 30 at healthy nodes: large ad hoc 20, ad hoc 6, billing 2; coordinators central-42 3, central-8 2, central-14 2 |
| killed site node: 1,500,000 events/s, 125 reports/s | p50 / p99 45 / 592 ms; 0.04% missed |  | 45 / 140 / inf ms | 33% computing, 60% idle, 0% disk wait, 7% stolen | 22% computing, 66% idle, 2% disk wait, 9% stolen | Of the slowest 30 at healthy nodes: large ad hoc 22, ad hoc 4, dashboard 2; coordinators central-47 2, central-25 2, central-36 2 |
| restarted central: 1,500,000 events/s, 125 reports/s | p50 / p99 46 / 752 ms; 0.03% missed |  | 46 / 148 / inf ms | 30% computing, 62% idle, 0% disk wait, 8% stolen | 21% computing, 64% idle, 2% disk wait, 13% stolen | Of the slowest 30 at healthy nodes: large ad hoc 23, ad hoc 6, large dashboard 1; coordinators central-27 3, central-9 2, central-1 2 |
| cut: 234,000,000 events, until acknowledged | 153 s |  | 147 / 153 / 153 s, over site machines | 35% computing, 56% idle, 0% disk wait, 9% stolen | 30% computing, 49% idle, 3% disk wait, 18% stolen | us-east-3 (50% computing, 14% idle, 3% disk wait, 34% stolen; busiest threads fold 1.2, ForkJoinPool 0.40); us-east-2 (49% computing, 29% idle, 3% disk wait, 19% stolen; busiest threads fold 1.1, ForkJoinPool 0.40); us-east-1 (58% computing, 21% idle, 4% disk wait, 17% stolen; busiest threads fold 1.4, ForkJoinPool 0.46; an injected fault) |
| cut: 234,000,000 events, from the cut's end until visible | 104 s | Modelled: a replay of 29 s, on nine connections with windows of 4 MiB | 88 / 88.0 / 104 s, over central machines | 47% computing, 44% idle, 0% disk wait, 9% stolen | 26% computing, 56% idle, 3% disk wait, 15% stolen | central-18 (49% computing, 45% idle, 0% disk wait, 6% stolen; busiest threads query 1.6, bulk_query 0.79); central-17 (49% computing, 33% idle, 0% disk wait, 18% stolen; busiest threads fold 0.90, network 0.44); central-46 (60% computing, 37% idle, 0% disk wait, 2% stolen; busiest threads query 1.3, fold 0.97) |
| cut: 1,500,000 events/s, 125 reports/s | p50 / p99 55 / 992 ms; 0.02% missed |  | 55 / 200 / inf ms | 31% computing, 59% idle, 0% disk wait, 9% stolen | 30% computing, 48% idle, 3% disk wait, 19% stolen | Of the slowest 30 at healthy nodes: large ad hoc 22, ad hoc 7, large dashboard 1; coordinators central-12 2, central-16 2, central-38 2 |
| replay: 1,500,000 events/s, 125 reports/s | p50 / p99 110 / 2,176 ms; 0.04% missed |  | 110 / 672 / inf ms | 45% computing, 46% idle, 0% disk wait, 9% stolen | 25% computing, 57% idle, 3% disk wait, 15% stolen | Of the slowest 30 at healthy nodes: large ad hoc 23, ad hoc 7; coordinators central-22 3, central-27 3, central-19 2 |
| dashboards: 0 events/s, 425 reports/s | p50 / p99 47 / 848 ms; 0% missed |  | 47 / 164 / 5,632 ms | 53% computing, 41% idle, 0% disk wait, 6% stolen | 1% computing, 97% idle, 0% disk wait, 2% stolen | Of the slowest 30 at healthy nodes: large dashboard 29, dashboard 1; coordinators central-5 3, central-8 2, central-13 2 |
| many dashboards: 0 events/s, 1,500 reports/s | p50 / p99 560 / inf ms; 25.9% missed |  | 560 / inf / inf ms | 67% computing, 23% idle, 0% disk wait, 10% stolen | 1% computing, 97% idle, 0% disk wait, 2% stolen | Of the slowest 30 at healthy nodes: large dashboard 27, dashboard 3; coordinators central-14 2, central-12 2, central-28 2 |

| Phase | Role | Machines | Stolen %, median / max | Nodes' cores | Drivers' cores | CPU µs per event | Sent MB/s, all / RPC | Disk MB/s, read / written | Cores by thread group |
|---|---|---|---|---|---|---|---|---|---|
| load | site | 39% computing, 56% idle, 1% disk wait, 5% stolen | 4 / 15 | 18.9 | 8.5 | 3.3 | 963 / 959 | 0.05 / 988 | fold 9.9, http 2.4, ForkJoinPool 1.8, disk 1.6, network 1.4, JIT 0.93, loop 0.66, GC 0.03, VirtualThread-u 0.01 |
| load | central | 24% computing, 68% idle, 0% disk wait, 8% stolen | 7 / 31 | 72.3 | 0.41 | 12.7 | 1,951 / 1,936 | 1.5 / 1,341 | fold 33.3, background 19.6, network 5.5, JIT 4.6, loop 3.7, disk 2.8, GC 1.5, ForkJoinPool 0.31, VM Thread 0.12 |
| peak | site | 22% computing, 60% idle, 3% disk wait, 15% stolen | 11 / 54 | 10.7 | 3.8 | 7.2 | 293 / 291 | 0.85 / 363 | fold 2.9, ForkJoinPool 2.1, disk 1.5, network 1.4, http 1.3, loop 1.2, JIT 0.20, query 0.02, GC 0.01 |
| peak | central | 44% computing, 45% idle, 0% disk wait, 11% stolen | 8 / 37 | 154 | 0.34 | 102 | 1,332 / 1,285 | 28.0 / 1,087 | query 63.5, bulk_query 33.9, background 25.4, loop 7.0, JIT 6.5, fold 6.2, network 5.5, GC 2.9, disk 1.1 |
| overload | site | 22% computing, 59% idle, 3% disk wait, 16% stolen | 15 / 47 | 10.6 | 3.9 | 7.1 | 293 / 291 | 0.87 / 350 | fold 2.9, ForkJoinPool 2.2, disk 1.5, network 1.3, http 1.3, loop 1.1, JIT 0.13, VirtualThread-u 0.02, query 0.01 |
| overload | central | 79% computing, 11% idle, 0% disk wait, 10% stolen | 4 / 47 | 284 | 0.31 | 189 | 1,690 / 1,624 | 10.2 / 1,220 | query 171, background 32.4, bulk_query 28.5, GC 12.0, loop 11.3, JIT 8.4, fold 7.5, network 7.5, disk 2.2 |
| slow machines | site | 21% computing, 64% idle, 2% disk wait, 13% stolen | 8 / 50 | 10.1 | 3.6 | 6.8 | 293 / 291 | 0.81 / 347 | fold 2.8, ForkJoinPool 2.1, disk 1.4, http 1.2, network 1.2, loop 1.00, GC 0.14, JIT 0.07, java 0.07 |
| slow machines | central | 34% computing, 58% idle, 0% disk wait, 9% stolen | 5 / 37 | 115 | 0.35 | 76.9 | 951 / 932 | 0.83 / 406 | query 50.6, bulk_query 35.3, background 7.5, fold 6.3, loop 5.8, network 4.7, GC 2.4, JIT 1.2, ForkJoinPool 0.52 |
| replay | site | 25% computing, 57% idle, 3% disk wait, 15% stolen | 12 / 42 | 12.3 | 4.2 | 8.2 | 474 / 471 | 3.6 / 427 | fold 3.7, ForkJoinPool 2.4, disk 2.0, http 1.5, network 1.5, loop 1.1, JIT 0.07, background 0.02, VirtualThread-u 0.02 |
| replay | central | 45% computing, 46% idle, 0% disk wait, 9% stolen | 7 / 35 | 153 | 0.36 | 102 | 1,562 / 1,545 | 4.1 / 1,040 | query 60.7, bulk_query 28.8, fold 23.0, background 19.6, loop 7.0, network 6.1, GC 4.9, JIT 1.2, disk 0.80 |
| many dashboards | site | 1% computing, 97% idle, 0% disk wait, 2% stolen | 1 / 8 | 0.13 | 0.05 | - | 0.21 / 0.02 | 0.00 / 0.00 | network 0.03, ForkJoinPool 0.03, loop 0.03, GC 0.01, JIT 0.01, http 0.01, Monitor Deflati 0.01, Service Thread 0.00, Native Heap Tri 0.00 |
| many dashboards | central | 67% computing, 23% idle, 0% disk wait, 10% stolen | 5 / 40 | 237 | 0.29 | - | 1,271 / 1,207 | 11.0 / 232 | query 187, background 17.4, loop 13.0, network 8.4, JIT 2.7, GC 2.3, ForkJoinPool 2.2, bulk_query 2.1, http 0.93 |

### What stands in the way

| Gap | Measurement | Next step |
|---|---|---|
| Reports to healthy nodes still fail, also without a fault | 1 to 6 in each phase, all ad hoc. Those inspected in the first run rank all groups of a large advertiser, by a descending `cpc_micros` or an ascending sum, and the engine predicted up to 526 s for them. | Serving tables, whose groups need no exchange |
| 500 reports/s | Queries take 200 of 384 cores, and the machines idle for 11% of the time. 8.4% of the dashboards are refused, against 21% in the first run. A refusal takes 12 ms, and 104 ms at p99. | The same |
| 1,500 dashboards/s | 1,112/s are answered, for 170 CPU ms each on the query threads. | The same, for open days too |
| The load's rate, 9.2M/s | The last machines were 4-core site machines at 80 to 83% computing, with their drivers. Central machines idled for 55%. An event took 12.7 µs there. | Cheaper parsing, cubes and filter probes |
| The replay | Visible 76 s after the link was healed, and on the last replica after 92 s. The site's driver ran 43 s past the cut's planned end. Its probes had a p99 of 82 s, which includes those acknowledged in the cut's last 12 s; fresh events were not measured apart. | Let the benchmark read the cut's real end |
| Restarts | A central node that restarted at once was current after 13.5 s, and a site node that was down for 20 s after 14 s. The target is half of the outage. | Start-up time |
| Acknowledgements | p99 was 496 ms at the peak, against 26 ms in the first run. The drivers' own delay rose from 1 to 19 ms, so the hosts are the likely cause; that was not established. | Compare on one set of machines |

Projecting codes in bulk removed its path from the top of the peak's profile: `CombinedDictionary.projectCode` and its callees had about 25% of the query samples before, and its own samples are now at most 2%.

### Serving tables were not built

After the default plan, `serving_tables` was turned on, and 8 more minutes of phases followed. No table was built or read: the nodes indexed their seals in 40 s, and 24,697 tables then
stayed pending. `DiskGuard` keeps 10% of the file system's size free. These machines report 258,020 MiB with 24,519 MiB available, so it must have refused every table. The refusal itself
was not seen, because it is logged at INFO. Those phases therefore measured the shards again, and are left out above.

The reserve should follow the store's need, as that of `SpillDirectory` does, and a refusal should be a warning with a metric. The wrong step was to try the feature on 66 machines before
trying it on three of the same kind.

## Long links at an MTU of 1,500

Commit 0387fc52 on 19 machines of 4 cores: four shards, a site 250 ms away, and one 150 ms away with 1% loss each way. Together they sent
140,000 events/s for 70 s and 450,000 for 60 s, which are about those two sites' mean and peak. The nodes could not select another congestion control.

| Saved to visible p99 | 250 ms: mean; peak | 150 ms with loss: mean; peak |
|---|---|---|
| CUBIC and Linux's default buffers | 2.2; 3.6 s | 6.4 s; **46 s behind at the end, and growing** |
| `deploy/sysctl.conf` | 1.0; 1.4 s | 1.8; 2.8 s |

With CUBIC, 69% of the peak's answers were `partial`, and none of the sampled ones was wrong. The backlog had not drained when the run ended, so its check
of the totals failed. The other run's totals were exact.

## Serving tables on four shards

Questions, before 66 machines are used again: are the tables built on disks like those, how long does that take beside ingest and reports, and what does a report then
cost? Twelve central machines with a quarter of the events give each shard the same rows as at full size.

On commit 83133bec they were built: 13 GB for 730M events. Sealing was the critical path, with 10 of 33 days sealed after 190 s. At 125 reports/s p99 was 0.4 to 1.4 s, and
18% of 500 reports/s were missed. Answers and totals were not checked.

## Third run

Questions: with serving tables for sealed and open days, does any report to a healthy node still fail? How many of 500 reports/s and of 1,500 dashboards/s are answered, and what
do they cost? Do the cheaper ingest path and mirrors carry 5M events/s?

Commit d0865fdf, seed 149797741, was slower than the run without tables. At the peak p50 was 200 ms and p99 5.4 s, and a report read 21M raw rows. Of 500 reports/s, 10 to 37% were
missed, and 47% at 5M events/s. Its answers and totals were not checked. The causes:

- The layout stopped advancing at a seal that only one replica had, so 731 tables stayed pending.
- A table that did not match its shards was avoided for one advertiser at a time, which caused 62 restarts of reports a second.
- A large advertiser's first cube waited 60 s.
- Days that were sealed during the load were not sealed again.
- After the replay, merges of idle stores crossed the cutoffs of open days.

## Fourth run

Question: the third run was slower than the second, partly through defects. With those fixed, do tables of open days gain or lose at this size? Two deployments run side by side on separate
machines with one seed each: one with the defaults, and one with tables of sealed days only.

Both ran commit 76a74bd5. The defaults had seed 558304409, and [docs/full-size.md](../docs/full-size.md#results) has their latencies. The other, with `store_cutoff_period=0s`, had seed 250268469.
Both totals were exact, and none of 155 and 175 checked answers was wrong.
The hosts took about 8% of the first's central CPU time at the median and 5% of the second's, so small differences mean nothing.

| | Defaults | Sealed days only |
|---|---|---|
| Peak: mix p99, and ad hoc p99 | 416 and 848 ms | 432 and 976 ms |
| First 30 s: mix p99 | 1,184 ms | 2,176 ms |
| Reports to healthy nodes that failed, from the first 30 s to the end of the cut, at 125 reports/s | 0 | 19 |
| Central cores at the peak, of 384 | 57 | 68 |
| 500 reports/s, two phases: missed | 0.23 and 0.21% | 0.03 and 0.10% |
| Replay: mix p99 | 1,152 ms | 592 ms |
| 425 dashboards/s after the replay: p99, and central cores | 1,216 ms, 161 | 272 ms, 83 |
| 1,500 dashboards/s: missed | 16.4% | 0.09% |
| 5M events/s and 500 reports/s: missed | 2.3% | 0.61% |

Tables of open days remove the failures of large ad hoc queries at production's load per core, and stay the default. They lose after a replay: their builds took 30 cores, and fewer
reports read tables at all, 86% instead of 99%. Why dashboards then cost more than without them is not established.

The one timeout at 125 reports/s was in the replay: 34 days of the largest advertiser by seven keys, ranked by a ratio. At 500 reports/s the query threads took about 100 cores, where the model
needs 30. Every report still calls all 16 shards.

With the defaults:

Machines' states are averages up to the 90% time. Sending is part of computing. "inf" is a machine that had not finished by the end, or a report without an answer.

| Phase | Took | Limit | Half / 90% / last | Central machines | Site machines | Why the last were last |
|---|---|---|---|---|---|---|
| load: 2,500,000,000 events, until acknowledged | 254 s | Modelled: 15 s by the largest site's CPU, about 80 s with drivers and tunnels | 172 / 253 / 254 s, over site machines | 40% computing, 47% idle, 0% disk wait, 12% stolen | 60% computing, 31% idle, 1% disk wait, 8% stolen | us-east-1 (60% computing, 25% idle, 3% disk wait, 12% stolen; busiest threads fold 1.4, http 0.40); us-east-3 (60% computing, 23% idle, 3% disk wait, 14% stolen; busiest threads fold 1.4, http 0.39); eu-west-2 (58% computing, 5% idle, 1% disk wait, 36% stolen; busiest threads fold 0.49, disk 0.17) |
| load: 2,500,000,000 events, until visible | 278 s |  | 256 / 256 / 278 s, over central machines | 40% computing, 48% idle, 0% disk wait, 12% stolen | 60% computing, 31% idle, 1% disk wait, 8% stolen | central-43 (39% computing, 15% idle, 0% disk wait, 46% stolen; busiest threads fold 1.3, background 0.59); central-1 (53% computing, 44% idle, 0% disk wait, 2% stolen; busiest threads fold 1.5, background 0.49); central-29 (40% computing, 41% idle, 0% disk wait, 19% stolen; busiest threads fold 1.1, background 0.49) |
| warm-up: 1,500,000 events/s, 125 reports/s | p50 / p99 60 / 1,184 ms; 0% missed |  | 60 / 208 / 2,496 ms | 21% computing, 70% idle, 0% disk wait, 8% stolen | 21% computing, 68% idle, 2% disk wait, 9% stolen | Of the slowest 30 at healthy nodes: dashboard 15, large dashboard 11, ad hoc 2; coordinators central-44 4, central-34 3, central-43 3 |
| peak: 1,500,000 events/s, 125 reports/s | p50 / p99 59 / 416 ms; 0% missed | Modelled: about 5 ms | 59 / 148 / 2,816 ms | 19% computing, 71% idle, 0% disk wait, 11% stolen | 19% computing, 65% idle, 2% disk wait, 14% stolen | Of the slowest 30 at healthy nodes: large ad hoc 16, ad hoc 6, dashboard 4; coordinators central-39 5, central-35 3, central-47 2 |
| overload: 1,500,000 events/s, 500 reports/s | p50 / p99 100 / 1,728 ms; 0.23% missed | Modelled: about 5 ms, on about 30 cores | 100 / 272 / inf ms | 44% computing, 42% idle, 0% disk wait, 14% stolen | 19% computing, 68% idle, 2% disk wait, 11% stolen | Of the slowest 30 at healthy nodes: large ad hoc 29, ad hoc 1; coordinators central-47 3, central-38 3, central-19 2 |
| after overload: 1,500,000 events/s, 125 reports/s | p50 / p99 54 / 432 ms; 0% missed |  | 54 / 148 / 4,224 ms | 25% computing, 65% idle, 0% disk wait, 9% stolen | 19% computing, 71% idle, 2% disk wait, 8% stolen | Of the slowest 30 at healthy nodes: large ad hoc 10, dashboard 7, large dashboard 6; coordinators central-19 4, central-2 4, central-25 2 |
| slow machines: 1,500,000 events/s, 125 reports/s | p50 / p99 60 / 592 ms; 0% missed |  | 60 / 168 / 4,096 ms | 17% computing, 72% idle, 0% disk wait, 10% stolen | 18% computing, 68% idle, 2% disk wait, 12% stolen | Of the slowest 30 at healthy nodes: large ad hoc 12, billing 12, ad hoc 6; coordinators central-29 3, central-43 3, central-9 2 |
| after slow machines: 1,500,000 events/s, 125 reports/s | p50 / p99 56 / 376 ms; 0% missed |  | 56 / 144 / 1,216 ms | 20% computing, 69% idle, 0% disk wait, 10% stolen | 19% computing, 73% idle, 2% disk wait, 7% stolen | Of the slowest 30 at healthy nodes: large ad hoc 11, ad hoc 6, billing 6; coordinators central-15 3, central-36 2, central-16 2 |
| paused central: 1,500,000 events/s, 125 reports/s | p50 / p99 55 / 4,224 ms; 0% missed |  | 55 / 136 / 20,480 ms | 16% computing, 75% idle, 0% disk wait, 8% stolen | 18% computing, 76% idle, 2% disk wait, 5% stolen | Of the slowest 30 at healthy nodes: large ad hoc 18, billing 7, large dashboard 3; coordinators central-19 2, central-47 2, central-44 2 |
| throttled central: 1,500,000 events/s, 125 reports/s | p50 / p99 52 / 480 ms; 0% missed |  | 52 / 136 / 18,432 ms | 18% computing, 73% idle, 0% disk wait, 9% stolen | 18% computing, 73% idle, 2% disk wait, 7% stolen | Of the slowest 30 at healthy nodes: large ad hoc 18, billing 9, ad hoc 2; coordinators central-7 3, central-48 2, central-2 2 |
| lossy central: 1,500,000 events/s, 125 reports/s | p50 / p99 49 / 352 ms; 0% missed |  | 49 / 126 / 6,272 ms | 22% computing, 70% idle, 0% disk wait, 9% stolen | 18% computing, 74% idle, 2% disk wait, 6% stolen | Of the slowest 30 at healthy nodes: billing 11, large ad hoc 9, large dashboard 5; coordinators central-22 3, central-11 2, central-44 2 |
| killed site node: 1,500,000 events/s, 125 reports/s | p50 / p99 51 / 360 ms; 0% missed |  | 51 / 126 / 4,864 ms | 17% computing, 73% idle, 0% disk wait, 10% stolen | 19% computing, 74% idle, 2% disk wait, 5% stolen | Of the slowest 30 at healthy nodes: billing 11, large ad hoc 10, large dashboard 4; coordinators central-34 3, central-11 3, central-22 3 |
| restarted central: 1,500,000 events/s, 125 reports/s | p50 / p99 57 / 496 ms; 0% missed |  | 57 / 144 / 4,096 ms | 17% computing, 72% idle, 0% disk wait, 11% stolen | 19% computing, 70% idle, 2% disk wait, 10% stolen | Of the slowest 30 at healthy nodes: large ad hoc 11, billing 10, ad hoc 3; coordinators central-30 4, central-45 3, central-46 2 |
| cut: 234,000,000 events, until acknowledged | 87.9 s |  | 79.2 / 87.9 / 87.9 s, over site machines | 23% computing, 67% idle, 0% disk wait, 10% stolen | 31% computing, 57% idle, 3% disk wait, 9% stolen | us-east-2 (53% computing, 21% idle, 9% disk wait, 16% stolen; busiest threads fold 1.2, disk 0.41); us-east-3 (65% computing, 29% idle, 4% disk wait, 3% stolen; busiest threads fold 1.6, http 0.48); us-east-1 (63% computing, 31% idle, 3% disk wait, 3% stolen; busiest threads fold 1.5, http 0.48; an injected fault) |
| cut: 234,000,000 events, from the cut's end until visible | 76 s | Modelled: a replay of 29 s, on nine connections with windows of 4 MiB | 74 / 74.0 / 76 s, over central machines | 29% computing, 57% idle, 0% disk wait, 14% stolen | 20% computing, 66% idle, 2% disk wait, 12% stolen | central-17 (43% computing, 35% idle, 0% disk wait, 21% stolen; busiest threads fold 1.3, network 0.38); central-20 (25% computing, 54% idle, 0% disk wait, 21% stolen; busiest threads query 0.52, fold 0.49); central-33 (14% computing, 41% idle, 0% disk wait, 45% stolen; busiest threads fold 0.42, background 0.11) |
| cut: 1,500,000 events/s, 125 reports/s | p50 / p99 59 / 440 ms; 0% missed |  | 59 / 148 / 11,008 ms | 22% computing, 68% idle, 0% disk wait, 10% stolen | 29% computing, 59% idle, 3% disk wait, 9% stolen | Of the slowest 30 at healthy nodes: large ad hoc 13, billing 10, ad hoc 6; coordinators central-44 3, central-20 3, central-35 2 |
| replay: 1,500,000 events/s, 125 reports/s | p50 / p99 94 / 1,152 ms; 0.01% missed |  | 94 / 320 / inf ms | 32% computing, 56% idle, 0% disk wait, 12% stolen | 20% computing, 67% idle, 2% disk wait, 11% stolen | Of the slowest 30 at healthy nodes: large ad hoc 19, billing 5, ad hoc 4; coordinators central-17 4, central-47 3, central-3 3 |
| dashboards: 0 events/s, 425 reports/s | p50 / p99 192 / 1,216 ms; 0.01% missed |  | 192 / 496 / inf ms | 47% computing, 41% idle, 0% disk wait, 12% stolen | 2% computing, 96% idle, 0% disk wait, 2% stolen | Of the slowest 30 at healthy nodes: large dashboard 21, dashboard 9; coordinators central-45 2, central-48 2, central-21 2 |
| many dashboards: 0 events/s, 1,500 reports/s | p50 / p99 960 / inf ms; 16.4% missed |  | 960 / inf / inf ms | 60% computing, 24% idle, 0% disk wait, 16% stolen | 2% computing, 96% idle, 0% disk wait, 2% stolen | Of the slowest 30 at healthy nodes: large dashboard 20, dashboard 10; coordinators central-45 6, central-20 3, central-44 2 |
| full mix: 1,500,000 events/s, 500 reports/s | p50 / p99 132 / 1,184 ms; 0.21% missed |  | 132 / 288 / inf ms | 46% computing, 42% idle, 0% disk wait, 12% stolen | 19% computing, 74% idle, 2% disk wait, 6% stolen | Of the slowest 30 at healthy nodes: large ad hoc 28, ad hoc 2; coordinators central-35 2, central-33 2, central-17 2 |
| high ingest: 5,000,000 events/s, 500 reports/s | p50 / p99 544 / inf ms; 2.3% missed |  | 544 / 1,760 / inf ms | 59% computing, 28% idle, 0% disk wait, 13% stolen | 43% computing, 45% idle, 3% disk wait, 9% stolen | Of the slowest 30 at healthy nodes: large ad hoc 30; coordinators central-8 2, central-44 2, central-32 2 |

## Fifth run: the whole replay, and 64 shards

Questions: does a replay of 3 billion events drain in ten minutes beside the peak, and does ingest scale to 64 shards? Neither fits one machine. Both ran commit 06edbeae, once, on
processors without AVX-512.

### The replay

The plan is `tools/benchmarks/plans/replay.json`, seed 21529535. The largest site had 12 groups on 36 machines of 4 cores, and the 48 central machines had 8 cores. Another site
received 1% of the batches too. The totals of 4,810,000,000 events were exact, and none of 91 checked answers was wrong.

| Phase | Took | Limit | Half / 90% / last | Central machines | Why the last were last |
|---|---|---|---|---|---|
| 3 billion events until acknowledged, during the cut | 147 s, or 20M/s | 10 s at the sites' roofline, without drivers and tunnels | 137 / 145 / 147 s | Cut off | |
| From the cut's end until visible | Over 660 s | 9 s at the replicas' roofline; about 200 s at 0.5 GB/s over nine connections a group (modelled) | 468 / 614 / never | 260 of 384 cores, of which folds 120 to 140 | Five replicas were slightly slower than their peers. The sites released the batches, and row repairs did not finish on three. |

- The backlog drained at 9 to 12M events/s at 70 ms, and at 6 to 8M/s later, at 250 ms. Folds set that pace, not the link: they took 4 to 5.5 µs an event and replica, against 1.5 for live events.
  Twelve groups replay different parts of the same hours, so nearly every event is looked up in the segments, and their number grew to 250 on a replica.
- Two killed central nodes and a second cut of 20 s are included. Events that were saved during that cut waited up to 147 s. Other fresh events were visible within 3.7 s at p99.
- Report p99 rose from 0.2 to 0.9 s to 3.0 to 3.6 s. Cutoffs stop with the replaying site's watermark, so the shards answered for all 3 billion rows. Afterwards 14% of 425 dashboards/s were refused.
- One replica's watermark of a healthy site stopped during the replay, and never moved again.

### 1, 16 and 64 shards

Central machines had 2 cores, and links no delay. Each shard received 94,000 events/s, production's share of the peak.

| | 1 shard, one site | 16 shards | 64 shards |
|---|---|---|---|
| Events/s offered; arrived | 94,000; all | 1.5M; all | 6.0M; about 4.5M |
| Folds, µs per offered event over three replicas | 2.2 | 4.0 | 5.3 |
| Event loops and network threads, the same | 2.7 | 4.3 | 6.0 |
| Their cores per node when idle | 0.02 | 0.025 | 0.034 |
| 18M events a shard at the highest rate: visible on half of the replicas | 54 s | 112 s | Never |

64 shards failed with three quarters of their cores idle. A group had at most three mirrors. Each saturated its two cores at 25 MB/s, was judged slow, and lost the role to the next node, which fetched the same
batches again. The largest sites' disks were full after 220 s. The answers of that deployment were not checked; those of 16 shards were right.

## One machine at the peak

`compare --events 4000000 --event-rate 1500000 --seconds 8 --warmup-seconds 4 --systems adrollup --phases load,light,peak`, on 32 cores and 128 GB that ran nothing else. Release 0.3.0 and
commit b5c58ed4 ran alternately, three times each.

| | 0.3.0 | b5c58ed4 |
|---|---|---|
| Largest lag, s | 27, 21, 22 | 0.6, 3.1, 1.8 |
| `partial` at 100 queries/s, % | 100, 72, 61 | 0, 0, 0 |
| p99 at 10 queries/s, ms | 385, 332, 428 | 1,017, 1,338, 254 |
| p99 at 100 queries/s, ms | 171, 1,079, and 41% missed | 994, 1,472, 446 |
| CPU s of a run | 1,693, 1,348, 1,370 | 1,233, 1,310, 1,209 |

One shard now keeps up with 1.5M events/s. Its p99 is higher, over 35 to 55% more rows, since 0.3.0 had not folded the rest. Two runs had stalls of about a second that also hit small advertisers' reports; their cause is not
established. On a machine with 64 GB, whose disk was saturated and whose host took up to 7 cores, two runs of earlier commits lagged by 35 and 38 s.

## Zones at the peak

Question: do reports and statements continue when a third of 48 machines is lost at 1.5M events/s? [docs/zones.md](../docs/zones.md) has the results of `tools/benchmarks/plans/zones.json` on commit 0a375cac, seed 245499684.
The totals were exact, and none of 103 checked answers was wrong. The statements' amounts were not checked.
The client was in the first zone, so two thirds of its reports paid a round trip between zones. No statement succeeded in the first 110 s after the load of 600M events, without any fault. With a zone paused at 40 ms, the 250 ms
site's watermark stood for about 15 s, and 152 answers were `partial`.

## 64 shards again

Commit 772ecf86, seed 781646530, with [workers](mirror-workers.md) instead of three mirrors a group, on the same sizes of machines. [docs/scaling.md](../docs/scaling.md#64-shards) has the results. The backlog of the cold start
drained within a minute, and 60 to 100 workers then carried 6M events/s. At the highest rate the replicas folded up to 14M events/s, on 156 to 215 of 384 cores, with up to 309 workers and 53 nodes judged slow. The last
site machines ended at 58 s and half of them at 34 s, so the sites' cores also limit that figure. Reports took about 1.7 CPU s each, while the JIT compilers took 75 cores; every one called all 64 shards.

## The short benchmark

`bin/benchmark run` with 6M events of history, 300,000 events/s and 50 reports/s for 15 s, on two sites and one shard, alternately with 06edbeae.

| Commit | Live events per CPU second | Loaded events per CPU second | Report p99, ms | Host |
|---|---|---|---|---|
| 06edbeae | 18,000, 20,000, 20,800 | 25,000, 30,800, 30,700 | 62, 60, 56 | Quiet |
| 5ea4cda2 | 20,200, 20,500, 20,400 | 27,300, 28,100, 26,800 | 74, 72, 69 | Quiet |
| 06edbeae | Timeout, 15,700, 16,000 | 24,300, 22,500 | 264, 273 | 340 to 670 s of waiting for CPUs in a run |
| fe8b274e | 21,500, 22,100, 27,600 | 25,200, 26,100, 25,700 | 339, 747, 72 | 170 to 500 s |

Between the two pairs, small days stopped being [sealed early](small-installations.md), which defers that work and does not remove it. The second pair's latencies follow the host, and show neither a gain nor a loss.

## Sixth run

Question: what do cheaper calls to the shards, joined tables, filters by time and the mirrors' workers gain at full size? Commit fe8b274e, seed 291310953, with the default plan. The totals were exact, and none of 178 checked answers was wrong.
The hosts took 2% of the central CPU time at the median, against 8% in the fourth run, so part of the gain is theirs, and the changes' own gains were not separated here.

| | Fourth run | Sixth run |
|---|---|---|
| Peak: mix p50 / p99, ms; central cores | 59 / 416; 57 | 36 / 312; 45 |
| 500 reports/s, two phases: p99 ms; missed | 1,728 and 1,184; 0.2% | 360 and 704; 1 of 60,000 |
| Replay: mix p99, ms | 1,152 | 480 |
| 425 dashboards/s after the replay: p99 ms; central cores | 1,216; 161 | 220; 76 |
| 1,500 dashboards/s: p99 ms; missed | None; 16% | 544; 0 |
| 5M events/s and 500 reports/s: p99 ms; missed; visible p99 | None; 2.3%; 4.7 s | 688; 0.02%; 2.5 s |
| The load, until acknowledged and visible, s | 254 and 278 | 325 and 328 |

The load took longer. Half of the site machines ended after 201 s, central nodes were never far behind, and the fourth run's twin took 317 s, so it probably follows the slowest site machines.
A dashboard still takes 106 CPU ms of query threads at 1,500/s, about as much as on the fourth run's sealed tables, so 5,000/s would need over 500 cores and was not tried. All six misses were `query_memory_exhausted`.
The benchmark uploads no time zones, so its tables have no daily rollups.

Machines' states are averages up to the 90% time. Sending is part of computing. "inf" is a machine that had not finished by the end, or a report without an answer.

| Phase | Took | Limit | Half / 90% / last | Central machines | Site machines | Why the last were last |
|---|---|---|---|---|---|---|
| load: 2,500,000,000 events, until acknowledged | 325 s | Modelled: 15 s by the largest site's CPU, about 80 s with drivers and tunnels | 201 / 314 / 325 s, over site machines | 35% computing, 60% idle, 0% disk wait, 4% stolen | 51% computing, 38% idle, 1% disk wait, 9% stolen | us-east-2 (55% computing, 26% idle, 2% disk wait, 16% stolen; busiest threads fold 1.2, http 0.34); us-east-1 (43% computing, 22% idle, 3% disk wait, 32% stolen; busiest threads fold 1.1, http 0.31); us-east-3 (56% computing, 34% idle, 2% disk wait, 8% stolen; busiest threads fold 1.3, http 0.36) |
| load: 2,500,000,000 events, until visible | 328 s |  | 328 / 328 / 328 s, over central machines | 35% computing, 61% idle, 0% disk wait, 4% stolen | 50% computing, 40% idle, 1% disk wait, 9% stolen | central-27 (43% computing, 40% idle, 0% disk wait, 16% stolen; busiest threads background 0.83, fold 0.73); central-48 (39% computing, 40% idle, 0% disk wait, 21% stolen; busiest threads background 0.91, fold 0.63); central-17 (31% computing, 68% idle, 0% disk wait, 1% stolen; busiest threads background 0.66, fold 0.39) |
| warm-up: 1,500,000 events/s, 125 reports/s | p50 / p99 45 / 1,056 ms; 0% missed |  | 45 / 168 / 2,496 ms | 20% computing, 77% idle, 0% disk wait, 3% stolen | 20% computing, 71% idle, 2% disk wait, 7% stolen | Of the slowest 30 at healthy nodes: dashboard 16, ad hoc 7, large dashboard 5; coordinators central-46 5, central-8 3, central-48 3 |
| peak: 1,500,000 events/s, 125 reports/s | p50 / p99 36 / 312 ms; 0% missed | Modelled: about 5 ms | 36 / 92 / 4,736 ms | 15% computing, 82% idle, 0% disk wait, 3% stolen | 18% computing, 73% idle, 2% disk wait, 7% stolen | Of the slowest 30 at healthy nodes: billing 12, large ad hoc 10, ad hoc 8; coordinators central-27 5, central-21 3, central-36 2 |
| overload: 1,500,000 events/s, 500 reports/s | p50 / p99 35 / 360 ms; 0% missed | Modelled: about 5 ms, on about 30 cores | 35 / 102 / 11,520 ms | 36% computing, 60% idle, 0% disk wait, 4% stolen | 18% computing, 72% idle, 2% disk wait, 8% stolen | Of the slowest 30 at healthy nodes: large ad hoc 17, ad hoc 9, dashboard 2; coordinators central-19 2, central-34 2, central-22 2 |
| after overload: 1,500,000 events/s, 125 reports/s | p50 / p99 28 / 264 ms; 0% missed |  | 28 / 72 / 1,632 ms | 14% computing, 83% idle, 0% disk wait, 3% stolen | 18% computing, 75% idle, 2% disk wait, 5% stolen | Of the slowest 30 at healthy nodes: large ad hoc 13, billing 8, dashboard 4; coordinators central-46 4, central-33 4, central-31 2 |
| slow machines: 1,500,000 events/s, 125 reports/s | p50 / p99 34 / 448 ms; 0% missed |  | 34 / 112 / 2,560 ms | 16% computing, 81% idle, 0% disk wait, 3% stolen | 18% computing, 76% idle, 2% disk wait, 5% stolen | Of the slowest 30 at healthy nodes: billing 18, large ad hoc 10, ad hoc 2; coordinators central-43 4, central-13 2, central-45 2 |
| after slow machines: 1,500,000 events/s, 125 reports/s | p50 / p99 39 / 264 ms; 0% missed |  | 39 / 94 / 2,432 ms | 12% computing, 85% idle, 0% disk wait, 3% stolen | 18% computing, 72% idle, 2% disk wait, 8% stolen | Of the slowest 30 at healthy nodes: billing 16, large ad hoc 10, ad hoc 3; coordinators central-8 2, central-19 2, central-24 2 |
| paused central: 1,500,000 events/s, 125 reports/s | p50 / p99 43 / 960 ms; 0% missed |  | 43 / 106 / 17,920 ms | 12% computing, 85% idle, 0% disk wait, 3% stolen | 18% computing, 75% idle, 2% disk wait, 6% stolen | Of the slowest 30 at healthy nodes: billing 12, large ad hoc 11, large dashboard 4; coordinators central-9 2, central-22 2, central-44 2 |
| throttled central: 1,500,000 events/s, 125 reports/s | p50 / p99 42 / 488 ms; 0% missed |  | 42 / 104 / 18,432 ms | 19% computing, 79% idle, 0% disk wait, 3% stolen | 17% computing, 76% idle, 2% disk wait, 5% stolen | Of the slowest 30 at healthy nodes: billing 16, large ad hoc 14; coordinators central-19 2, central-47 2, central-28 2 |
| lossy central: 1,500,000 events/s, 125 reports/s | p50 / p99 39 / 344 ms; 0% missed |  | 39 / 94 / 2,944 ms | 14% computing, 83% idle, 0% disk wait, 3% stolen | 18% computing, 75% idle, 2% disk wait, 5% stolen | Of the slowest 30 at healthy nodes: billing 17, large ad hoc 12, ad hoc 1; coordinators central-45 3, central-33 2, central-17 2 |
| killed site node: 1,500,000 events/s, 125 reports/s | p50 / p99 38 / 280 ms; 0.02% missed |  | 38 / 90 / inf ms | 16% computing, 82% idle, 0% disk wait, 3% stolen | 19% computing, 71% idle, 2% disk wait, 8% stolen | Of the slowest 30 at healthy nodes: billing 11, large ad hoc 9, ad hoc 7; coordinators central-4 3, central-23 2, central-22 2 |
| restarted central: 1,500,000 events/s, 125 reports/s | p50 / p99 34 / 272 ms; 0% missed |  | 34 / 84 / 2,560 ms | 18% computing, 79% idle, 0% disk wait, 3% stolen | 20% computing, 65% idle, 2% disk wait, 13% stolen | Of the slowest 30 at healthy nodes: billing 14, large ad hoc 8, ad hoc 4; coordinators central-46 3, central-33 3, central-36 2 |
| cut: 234,000,000 events, until acknowledged | 86.2 s |  | 76.5 / 86.2 / 86.2 s, over site machines | 11% computing, 86% idle, 0% disk wait, 2% stolen | 34% computing, 56% idle, 3% disk wait, 7% stolen | us-east-2 (66% computing, 18% idle, 6% disk wait, 10% stolen; busiest threads fold 1.4, disk 0.62); us-east-3 (69% computing, 25% idle, 4% disk wait, 1% stolen; busiest threads fold 1.7, disk 0.54); us-east-1 (63% computing, 26% idle, 10% disk wait, 1% stolen; busiest threads fold 1.5, http 0.48; an injected fault) |
| cut: 234,000,000 events, from the cut's end until visible | 42 s | Modelled: a replay of 29 s, on nine connections with windows of 4 MiB | 40 / 40.0 / 42 s, over central machines | 33% computing, 62% idle, 0% disk wait, 5% stolen | 23% computing, 67% idle, 2% disk wait, 8% stolen | central-38 (25% computing, 36% idle, 0% disk wait, 39% stolen; busiest threads fold 0.81, JIT 0.20); central-31 (31% computing, 57% idle, 0% disk wait, 12% stolen; busiest threads fold 0.69, query 0.60); central-46 (21% computing, 36% idle, 0% disk wait, 42% stolen; busiest threads fold 0.74, background 0.17) |
| cut: 1,500,000 events/s, 125 reports/s | p50 / p99 27 / 232 ms; 0.01% missed |  | 27 / 74 / inf ms | 11% computing, 86% idle, 0% disk wait, 2% stolen | 31% computing, 59% idle, 3% disk wait, 7% stolen | Of the slowest 30 at healthy nodes: billing 20, large ad hoc 6, ad hoc 4; coordinators central-44 2, central-22 2, central-29 2 |
| replay: 1,500,000 events/s, 125 reports/s | p50 / p99 61 / 480 ms; 0% missed |  | 61 / 156 / 2,752 ms | 32% computing, 63% idle, 0% disk wait, 5% stolen | 21% computing, 68% idle, 2% disk wait, 9% stolen | Of the slowest 30 at healthy nodes: billing 27, large ad hoc 2, ad hoc 1; coordinators central-19 4, central-25 2, central-29 2 |
| dashboards: 0 events/s, 425 reports/s | p50 / p99 43 / 220 ms; 0% missed |  | 43 / 108 / 704 ms | 24% computing, 72% idle, 0% disk wait, 5% stolen | 1% computing, 97% idle, 0% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: large dashboard 25, dashboard 5; coordinators central-46 6, central-28 3, central-6 3 |
| many dashboards: 0 events/s, 1,500 reports/s | p50 / p99 92 / 544 ms; 0% missed |  | 92 / 220 / 3,072 ms | 58% computing, 35% idle, 0% disk wait, 7% stolen | 1% computing, 98% idle, 0% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: large dashboard 30; coordinators central-23 3, central-16 3, central-19 2 |
| full mix: 1,500,000 events/s, 500 reports/s | p50 / p99 72 / 704 ms; 0.00% missed |  | 72 / 180 / inf ms | 41% computing, 53% idle, 0% disk wait, 6% stolen | 20% computing, 70% idle, 2% disk wait, 7% stolen | Of the slowest 30 at healthy nodes: large ad hoc 23, ad hoc 3, billing 2; coordinators central-48 3, central-42 2, central-12 2 |
| high ingest: 5,000,000 events/s, 500 reports/s | p50 / p99 86 / 688 ms; 0.02% missed |  | 86 / 232 / inf ms | 47% computing, 45% idle, 0% disk wait, 7% stolen | 47% computing, 42% idle, 3% disk wait, 8% stolen | Of the slowest 30 at healthy nodes: large ad hoc 17, billing 11, ad hoc 1; coordinators central-19 2, central-36 2, central-24 2 |

## Seventh run

The question: what do multi-day tables, the cheaper calls to the shards and the advertisers' time zones gain at 500 reports/s, and can the cluster answer 5,000 dashboards/s?

Commit b29f5170, with a shorter plan, and the first run whose catalog had the advertisers' time zones. Its answers were not recounted. At 500 reports/s the mix's p99 was 244 and 192 ms, with one refusal in 50,000 reports.
1,500 dashboards/s had a p99 of 136 ms, at 40 CPU ms of query threads each. A replay of 150M events beside two slowed replicas raised report p99 from 192 to 228 ms, and its last replica ended 10 s after the others.
At 5,000/s the single client machine failed: delayed requests opened new TLS connections until it ran out of file descriptors, while the central machines were three quarters idle. The next run used four.

## Eighth run

Question: which targets does the released code meet? Commit 77449e39, seed 178001986, with the default plan. [docs/full-size.md](../docs/full-size.md#results) has the latencies.
Unlike the sixth run, it had time zones in the catalog, and the hosts took 1% of the CPU time instead of 2%. The changes' own gains are in [newest-rows.md](newest-rows.md),
[billing-reports.md](billing-reports.md), [slowest-scans.md](slowest-scans.md) and [serving-spans.md](serving-spans.md); that of the time zones was not separated here.

| | Sixth run | Eighth run |
|---|---|---|
| Peak: mix p50 / p99, ms; central cores | 36 / 312; 45 | 27 / 172; 38 |
| 500 reports/s, two phases: p99 ms; cores of query threads | 360 and 704; 82 and 100 | 236 and 160; 50 and 47 |
| 1,500 dashboards/s: p99 ms; CPU ms of query threads, and of all threads | 544; 106, 131 | 98; 31, 47 |
| 5M events/s and 500 reports/s: p99 ms; visible p99 | 688; 2.5 s | 208; 1.95 s |
| The load, until acknowledged and visible, s | 325 and 328 | 210 and 212 |

What stands in the way of the missed targets:

| Target | Measured | Obstacle |
|---|---|---|
| 5,000 dashboards/s within 1 s | 4,534/s answered; the largest advertiser's median is 0.9 s | The machines were computing 88% of the time, and evenly: each node used 5.2 to 6.7 cores. Query threads took 219 of the nodes' 299 cores, and table builds after the 5M/s phase 18. So each dashboard must get cheaper. |
| A smaller advertiser's dashboard under 10 CPU ms | Not separated here; the mean of all dashboards is 47 | A report with an open day [calls all 16 shards](newest-rows.md#what-stands-in-the-way). |
| 5M events/s for as long as the disks allow | 120 s | The phase's length. The disks were not full. |
| Within twice the limit of about 5 ms | 27 ms at the median | Probably the slowest of the same calls; that was not traced. |

Seven reports missed outside the last phase: four were on a node as it was killed, two of the largest advertiser's ad hoc queries timed out, and one got `shard_unavailable` with no failure listed, whose cause was not found.

Machines' states are averages up to the 90% time. Sending is part of computing. "inf" is a machine that had not finished by the end, or a report without an answer.

| Phase | Took | Limit | Half / 90% / last | Central machines | Site machines | Why the last were last |
|---|---|---|---|---|---|---|
| load: 2,500,000,000 events, until acknowledged | 210 s | Modelled: 15 s by the largest site's CPU, about 80 s with drivers and tunnels | 168 / 208 / 210 s, over site machines | 45% computing, 52% idle, 0% disk wait, 2% stolen | 68% computing, 29% idle, 1% disk wait, 2% stolen | us-east-3 (67% computing, 24% idle, 4% disk wait, 5% stolen; busiest threads fold 1.4, http 0.43); ap-south-3 (88% computing, 7% idle, 1% disk wait, 5% stolen; busiest threads fold 0.85, http 0.24); us-east-1 (69% computing, 26% idle, 2% disk wait, 3% stolen; busiest threads fold 1.5, http 0.46) |
| load: 2,500,000,000 events, until visible | 212 s |  | 212 / 212 / 212 s, over central machines | 44% computing, 53% idle, 0% disk wait, 2% stolen | 67% computing, 30% idle, 1% disk wait, 2% stolen | central-17 (52% computing, 37% idle, 1% disk wait, 11% stolen; busiest threads background 0.97, fold 0.91); central-46 (59% computing, 16% idle, 0% disk wait, 25% stolen; busiest threads fold 1.2, background 0.97); central-12 (43% computing, 57% idle, 0% disk wait, 0% stolen; busiest threads fold 0.83, background 0.73) |
| warm-up: 1,500,000 events/s, 125 reports/s | p50 / p99 33 / 360 ms; 0% missed |  | 33 / 88 / 896 ms | 16% computing, 83% idle, 0% disk wait, 1% stolen | 17% computing, 81% idle, 1% disk wait, 0% stolen | Of the slowest 30 at healthy nodes: dashboard 11, large dashboard 7, large ad hoc 6; coordinators central-46 3, central-26 2, central-41 2 |
| peak: 1,500,000 events/s, 125 reports/s | p50 / p99 27 / 172 ms; 0% missed | Modelled: about 5 ms | 27 / 60 / 2,240 ms | 13% computing, 86% idle, 0% disk wait, 1% stolen | 16% computing, 82% idle, 1% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: large ad hoc 18, ad hoc 11, large dashboard 1; coordinators central-36 2, central-34 2, central-44 2 |
| overload: 1,500,000 events/s, 500 reports/s | p50 / p99 26 / 236 ms; 0% missed | Modelled: about 5 ms, on about 30 cores | 26 / 74 / 10,752 ms | 25% computing, 73% idle, 0% disk wait, 2% stolen | 16% computing, 81% idle, 1% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: large ad hoc 23, ad hoc 6, large dashboard 1; coordinators central-44 3, central-3 3, central-46 2 |
| after overload: 1,500,000 events/s, 125 reports/s | p50 / p99 27 / 204 ms; 0% missed |  | 27 / 72 / 23,040 ms | 23% computing, 76% idle, 0% disk wait, 1% stolen | 16% computing, 82% idle, 1% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: ad hoc 11, large ad hoc 8, dashboard 5; coordinators central-11 3, central-48 3, central-36 2 |
| slow machines: 1,500,000 events/s, 125 reports/s | p50 / p99 27 / 236 ms; 0% missed |  | 27 / 82 / 9,984 ms | 10% computing, 89% idle, 0% disk wait, 1% stolen | 16% computing, 82% idle, 1% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: large ad hoc 14, ad hoc 10, large dashboard 4; coordinators central-17 4, central-47 3, central-25 2 |
| after slow machines: 1,500,000 events/s, 125 reports/s | p50 / p99 26 / 148 ms; 0% missed |  | 26 / 57 / 1,344 ms | 14% computing, 85% idle, 0% disk wait, 1% stolen | 16% computing, 83% idle, 1% disk wait, 0% stolen | Of the slowest 30 at healthy nodes: large ad hoc 22, ad hoc 7, dashboard 1; coordinators central-5 3, central-8 2, central-18 2 |
| paused central: 1,500,000 events/s, 125 reports/s | p50 / p99 26 / 2,112 ms; 0% missed |  | 26 / 66 / 19,968 ms | 11% computing, 88% idle, 0% disk wait, 1% stolen | 16% computing, 83% idle, 1% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: large ad hoc 17, ad hoc 7, billing 3; coordinators central-9 2, central-24 2, central-29 2 |
| throttled central: 1,500,000 events/s, 125 reports/s | p50 / p99 24 / 264 ms; 0% missed |  | 24 / 66 / 3,200 ms | 11% computing, 88% idle, 0% disk wait, 1% stolen | 15% computing, 83% idle, 1% disk wait, 0% stolen | Of the slowest 30 at healthy nodes: large ad hoc 19, ad hoc 4, large dashboard 4; coordinators central-44 5, central-5 3, central-33 2 |
| lossy central: 1,500,000 events/s, 125 reports/s | p50 / p99 25 / 204 ms; 0% missed |  | 25 / 61 / 992 ms | 14% computing, 84% idle, 0% disk wait, 2% stolen | 16% computing, 83% idle, 1% disk wait, 0% stolen | Of the slowest 30 at healthy nodes: large ad hoc 13, ad hoc 10, dashboard 4; coordinators central-22 4, central-15 3, central-9 2 |
| killed site node: 1,500,000 events/s, 125 reports/s | p50 / p99 23 / 140 ms; 0% missed |  | 23 / 51 / 2,752 ms | 11% computing, 88% idle, 0% disk wait, 1% stolen | 17% computing, 81% idle, 1% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: large ad hoc 14, ad hoc 10, large dashboard 3; coordinators central-43 4, central-19 2, central-11 2 |
| restarted central: 1,500,000 events/s, 125 reports/s | p50 / p99 25 / 164 ms; 0% missed |  | 25 / 57 / 10,752 ms | 13% computing, 86% idle, 0% disk wait, 1% stolen | 15% computing, 82% idle, 1% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: ad hoc 12, large ad hoc 12, dashboard 3; coordinators central-15 3, central-1 3, central-5 3 |
| cut: 234,000,000 events, until acknowledged | 69.6 s |  | 67.6 / 69.6 / 69.6 s, over site machines | 12% computing, 87% idle, 0% disk wait, 1% stolen | 31% computing, 66% idle, 2% disk wait, 1% stolen | us-east-3 (71% computing, 19% idle, 9% disk wait, 1% stolen; busiest threads fold 1.6, disk 0.67); us-east-2 (69% computing, 27% idle, 2% disk wait, 1% stolen; busiest threads fold 1.6, disk 0.58); us-east-1 (71% computing, 26% idle, 3% disk wait, 1% stolen; busiest threads fold 1.6, disk 0.66; an injected fault) |
| cut: 234,000,000 events, from the cut's end until visible | 46.0 s | Modelled: a replay of 29 s, on nine connections with windows of 4 MiB | 46 / 46.0 / 46.0 s, over central machines | 23% computing, 75% idle, 0% disk wait, 2% stolen | 18% computing, 80% idle, 2% disk wait, 1% stolen | central-21 (17% computing, 83% idle, 0% disk wait, 0% stolen; busiest threads fold 0.44, query 0.27); central-8 (23% computing, 75% idle, 0% disk wait, 3% stolen; busiest threads fold 0.56, query 0.33); central-22 (20% computing, 79% idle, 0% disk wait, 1% stolen; busiest threads fold 0.70, loop 0.15) |
| cut: 1,500,000 events/s, 125 reports/s | p50 / p99 25 / 144 ms; 0.01% missed |  | 25 / 57 / inf ms | 11% computing, 87% idle, 0% disk wait, 1% stolen | 25% computing, 72% idle, 2% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: large ad hoc 17, ad hoc 11, dashboard 2; coordinators central-2 4, central-35 2, central-45 2 |
| replay: 1,500,000 events/s, 125 reports/s | p50 / p99 27 / 184 ms; 0% missed |  | 27 / 68 / 11,520 ms | 20% computing, 78% idle, 0% disk wait, 1% stolen | 16% computing, 81% idle, 1% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: large ad hoc 14, ad hoc 11, large dashboard 5; coordinators central-44 3, central-21 3, central-9 2 |
| dashboards: 0 events/s, 425 reports/s | p50 / p99 20 / 106 ms; 0% missed |  | 20 / 43 / 328 ms | 18% computing, 81% idle, 0% disk wait, 1% stolen | 1% computing, 99% idle, 0% disk wait, 0% stolen | Of the slowest 30 at healthy nodes: dashboard 16, large dashboard 14; coordinators central-13 4, central-21 3, central-47 2 |
| many dashboards: 0 events/s, 1,500 reports/s | p50 / p99 18 / 98 ms; 0% missed |  | 18 / 39 / 256 ms | 23% computing, 75% idle, 0% disk wait, 2% stolen | 1% computing, 99% idle, 0% disk wait, 0% stolen | Of the slowest 30 at healthy nodes: dashboard 19, large dashboard 11; coordinators central-9 7, central-32 4, central-8 2 |
| full mix: 1,500,000 events/s, 500 reports/s | p50 / p99 22 / 160 ms; 0% missed |  | 22 / 58 / 4,352 ms | 22% computing, 77% idle, 0% disk wait, 1% stolen | 15% computing, 83% idle, 1% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: large ad hoc 20, ad hoc 7, billing 3; coordinators central-4 3, central-7 3, central-12 2 |
| full mix, slow machines: 1,500,000 events/s, 500 reports/s | p50 / p99 25 / 328 ms; 0.01% missed |  | 25 / 86 / inf ms | 26% computing, 73% idle, 0% disk wait, 1% stolen | 15% computing, 83% idle, 1% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: large ad hoc 22, ad hoc 7, dashboard 1; coordinators central-10 3, central-25 2, central-22 2 |
| full mix, killed central: 1,500,000 events/s, 500 reports/s | p50 / p99 21 / 156 ms; 0.02% missed |  | 21 / 54 / inf ms | 22% computing, 78% idle, 0% disk wait, 1% stolen | 15% computing, 83% idle, 1% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: large ad hoc 24, ad hoc 6; coordinators central-32 4, central-26 3, central-13 2 |
| high ingest: 5,000,000 events/s, 500 reports/s | p50 / p99 26 / 208 ms; 0% missed |  | 26 / 74 / 23,040 ms | 33% computing, 66% idle, 0% disk wait, 1% stolen | 41% computing, 55% idle, 3% disk wait, 1% stolen | Of the slowest 30 at healthy nodes: large ad hoc 22, ad hoc 8; coordinators central-42 3, central-9 2, central-8 2 |
| most dashboards: 0 events/s, 5,000 reports/s | p50 / p99 148 / inf ms; 9.3% missed |  | 148 / 1,696 / inf ms | 88% computing, 10% idle, 0% disk wait, 2% stolen | 1% computing, 99% idle, 0% disk wait, 0% stolen | Of the slowest 30 at healthy nodes: large dashboard 29, dashboard 1; coordinators central-38 3, central-48 3, central-4 3 |
