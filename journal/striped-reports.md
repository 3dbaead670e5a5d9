# Striped reports

**Problem.** A large scan used one replica's cores. The largest advertiser's queries rotated over the replicas, so each page cache needed all of its days.

| Decision | Chosen | Rejected on paper |
|---|---|---|
| When to stripe | Start on one replica, and start again when a pass announces a large scan. | By the plan, which overstates a pruned query up to 1,000 times. Always, which triples a dashboard's messages. |
| Merge | Each stripe is a source of the existing merge. | One replica merges its shard's stripes first. A top-N would nest its rounds. |
| Days | A cycle of six, so that two replicas get half each. | A cycle of three, which gives one survivor two thirds. |

Result rows never trigger striping, because it multiplies them.

## Measurements

`bin/benchmark striping` ran the largest advertiser's ad hoc queries one at a time, on 16 cores of a shared 32-core machine, with data on a memory
file system. One day of 30M events repeats 35 times, so every stripe has every group: the worst case for the merge. Each row is one run, cut short
by a time limit, and sums the queries that all three variants answered within 5 s. Cells are for one, three and two replicas.

| Version | CPU on one replica | Queries | Elapsed, s | CPU per shard, s |
|---|---|---|---|---|
| A: threshold 50 ms; one shard, 5 threads a node | 0.05 to 0.15 s | 33 | 1.7; 1.9; 1.8 | 3.0; 4.0; 3.7 |
| | 0.15 to 0.5 s | 44 | 4.3; 5.4; 5.5 | 12.0; 19.3; 17.4 |
| | 0.5 to 2 s | 18 | 4.6; 3.7; 4.2 | 17.3; 22.9; 21.7 |
| | More | 9 | 10.4; 5.0; 6.3 | 44.6; 52.6; 49.7 |
| A; three shards, 2 threads a node | 0.15 to 0.5 s | 22 | 4.0; 4.0; 4.5 | 5.5; 9.0; 8.3 |
| | 0.5 to 2 s | 11 | 6.6; 5.1; 5.4 | 11.3; 15.4; 13.9 |
| | More | 4 | 9.2; 4.9; 5.5 | 16.9; 19.3; 18.1 |
| B (current): threshold 1 s; one shard, 5 threads a node | Under 0.5 s | 112 | 5.7; 5.7; 5.5 | 13.3; 13.8; 13.4 |
| | 0.5 to 2 s | 20 | 5.8; 5.6; 5.5 | 22.1; 28.3; 25.8 |
| | More | 5 | 6.5; 4.3; 5.2 | 30.1; 40.9; 39.4 |

A complete run of B on two shards, with 2 threads a node and a timeout of 4 s, had equal answers in all variants. Over the 75 queries that all answered, the mean
was 173, 161 and 169 ms, and the CPU time per shard 0.26, 0.30 and 0.30 s. Its one query of over 2 CPU seconds took 1.3, 1.3 and 2.1 s.

In A the single replica always ran first and paid for compilation, which flatters striping. B rotates the order, and has a faster engine.

I had expected `large_query_cost` (100 ms) to be the threshold. Below half a second, striping only costs, presumably because each stripe repeats the
samples and bounds of pruning.

**A top-N by hour or day.** Its proof added the last rows of all stripes, although a group lies in one or two of them. B counts only those.
A unit test shows the proof succeeding, but the query that revealed it is unchanged: its zone is `Asia/Kolkata`, whose hours can span two UTC days.
It takes 3.1 s on one replica and over 5 s striped. On a single shard, a failed proof adds a merge of all groups where there was no merge.

**Not measured:** 16 shards, and uncached data, where a threefold page cache should matter more than the cores.
