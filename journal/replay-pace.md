# The pace of a replay

## One group: the fault was late, not the replay

The fourth full-size run reported 64 to 76 s from the end of the cut until 280M events were visible. Its samples show that the lag began to grow 24 s after the planned start of the cut,
and that the backlog appeared about 20 s after its planned end. From then on the replay took 48 s and 38 s: 5.9M and 7.4M events/s at a round trip of 70 ms.
Each of the three mirrors fetched 100 to 190 MB/s, on over half of its 8 cores.

## Three billion events

Twelve groups, 48 central machines with 8 cores, 1.5M live events/s and 125 reports/s. The sites kept released batches for only 10 s. One run, before all changes below.

| | Before the replay | At 70 ms | At 250 ms |
|---|---|---|---|
| Events/s | | 9M to 12M | 6M to 8M |
| Central machines computing | 17% | 75% | 75% |
| Reports, p50 / p99 | 32 / 232 ms | 456 / 3,008 ms | 448 / 3,648 ms |
| Saved to visible at the other sites, p99 | 0.5 to 2.8 s | 2.8 to 3.7 s | 2.4 to 3.1 s |

Folds set the pace, at 4 to 5 µs per event and replica. So the replay was twice as fast as its target, at the reports' expense, and it ran at the speed of each shard's fastest machine.
Five slower replicas stayed behind for minutes. Their samples and the code show three faults:

| Fault | Change |
|---|---|
| A replica that reads a peer's handoff log asked mirrors for nothing until it reached the log's end, which a slower one never does. One gap in that log held a healthy site's watermark until the site had deleted the batches. | It first gets what the log lacks, from the other peer or from mirrors. |
| It read the log in order, so after a restart every site's batches waited behind those of the replay, for up to 73 s. | Groups with a current watermark come first. |
| A row repair for such a gap also kept the log from supplying anything else that the peer had, for the 412 s that one such repair took. | Only the repair of a long outage does. |

`LaggingReplicaTest` reproduces the first two. Why the log had a gap is not known. It dropped all of its files when its disk fell behind, silently; it now keeps them, and logs a warning.

## A limit under queries

A replica that answers 15 queries a second folds at most 48,000 backlog events per second and core, which is 6.1M/s on those machines. A lagging replica gets no queries, so it has no limit,
and catches up.

| Option | Outcome |
|---|---|
| Backlog folds at a low thread priority | Not built. The store folds both lanes in one serial stage, which would then delay fresh batches. |
| A limit that follows the queries' delay | Not built. Each replica would have its own pace, and the slowest shard ends the replay. |

## Open

- A row repair sums rows by their time of saving. Batches that are missing from a replay are spread over all of those times, so that repair copied 66M rows. With the default `log_retention`, mirrors supply such batches instead.
- Events that are saved during a second cut are backlog, and wait for the older backlog: up to 147 s in this run.

## Second run of three billion events

The question: with the changes above, does every replica finish, at 5M events/s or more, and what then sets report p99? The plan and machines are those of the first run.

Commit 4f9e22a5, one run. The totals of 4.81 billion events were exact, and none of 103 checked answers was wrong. The link was cut from second 179 to 418, which is 8 s later than planned.

| | First run | Second run |
|---|---|---|
| 3 billion events acknowledged | 147 s | 134 s, or 22M/s |
| Folds' cores, of 384 | 120 to 140 | 33 to 44 |
| Backlog events/s, at 70 and at 250 ms | 9M to 12M; 6M to 8M | 6.1M; 5.9M, which is the limit under queries |
| From the cut's end until visible: half / 90% / last | 468 / 614 s / never | 590 / 590 s / three replicas had 10% left after 660 s |
| Report p99 during the cut; at 70 ms; at 250 ms; with killed nodes | 0.2 to 0.9; 3.0; 3.6 s | 0.30; 1.4; 0.69; 0.72 s |
| Fresh events at the other sites, p99 | 2.4 to 3.7 s | 1.1 to 2.3 s, until the overload below |

A fold took 1.5 to 1.9 µs an event and replica instead of 4 to 5.5, after [filters were divided by time](filters-by-time.md). That change and the limit share the gain for reports.

| Fault | Evidence | Change |
|---|---|---|
| The limit's burst of 10 s stalled all reports for 2 s whenever the link returned. It set the p99 at 70 ms, and the 2.2 s of the second cut. | 64M folds/s and 4.6 GB/s on the central network; reports that called no shard took 2 s too. | The burst is 1 s. |
| Two machines lost 30 to 50% of their CPU time to their hosts. They got no queries, so they had no limit and led their shards. Their healthy peers then read their handoff logs, one block of 2 MiB in each round trip, at half the replay's rate. | Those peers were two thirds idle. | A response has up to 16 MiB, read in parallel. `LaggingReplicaTest` fails with one block. |
| Once most groups had finished, those peers' watermarks were behind, so all reports of two shards went to the slow machines. 22% of the last phase's reports were refused, and fresh events took 14 s. | 1,700 tasks were queued on one node, while the cluster was 70% idle. | None besides the last row's. A shard whose only current replica is slow still refuses reports. |

Neither change has run at this size. The groups finished up to 100 s apart, because the last one alone carries about 1.2M events/s at 250 ms. Events of the second cut waited up to 270 s.
