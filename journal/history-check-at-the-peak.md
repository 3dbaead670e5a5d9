# The history check at the peak

**Problem.** The check had run on separate machines at only a quarter of the peak, without a split, slow machines or the PostgreSQL protocol. One client machine of 8 cores recorded everything.

## Decisions

- **Further writers, one reader.** Each further machine writes blocks with its own ids into its own history, which the main run imports before its final reads. So one checker sees every write.
  Only the imported requests get the clock offset towards the reader; the main run's own writes are checked as strictly as before. Readers on every machine would have multiplied a history of 5 GB.
- **The final reads follow the client.** Fixed windows for pausing two zones had cost five minutes when the client missed the first one.
- **Each node's report client waits 40 ms for each central node,** and at least 500 ms, to bound the history. That can only lengthen a measured pause.
- **The split's machines have 4 cores,** for the budget. They became the bottleneck, and were not enlarged after the first run had failed on them.

## The checker's speed

Measured on the history of 183M events, on five shared cores. The report was identical each time.

| Version | CPU time |
|---|---|
| Before | 534 s |
| Rows' limits in parallel, and one table of 2^20 Zipf ranks | 774 s: the table missed the CPU cache, and each top-N report still visited every attempt |
| Limits cached with the range of answers for which they hold; slices with one key summed once; two tables of 2^10 factors | 372 s |

The peak's history of 759M events then took 905 s of CPU time. It also exceeded two limits of the checker: Jackson's 20 MB for a string, and 64 bits for a sum of revenues. The product's sums were right.

## The first run

Commit 9f0b7bf2; [the manual](../docs/separate-machines.md) has the setup and the figures. No answer was wrong. Zone z was lost about 20 s after the split had moved queries to its children,
and their four remaining machines were 1 to 9% idle. They had cold code, and built tables and seals. There is no profile.

- Statements got 429 for the whole outage, because their queries were shed like reports. They no longer are.
- Reports were refused in 38% of the cases, and paused for up to 15 s at seven nodes.

## The second run

Commit 77449e39, with the same machines, faults and limits. The split ended 18 s before zone z was lost. Statements then paused for 12 s, and reports for 7 s.

It failed elsewhere. With zone x down, y's voter restarted, and statements got `not_reconciled` for the remaining 35 s of x's outage. A run stood at 47% for 12 s, and its log shows lookups of
single events. The likely cause is that the restarted replica had lost its sums, so its shard had only one replica that could confirm a batch. The first run needed 8 s at that point. It was not profiled, fixed or repeated.

## Found on one machine

- A restarted node [hung with every carrier pinned](bugs/pinned-carriers.md), during `grow-shards` under random faults.
- The audit's sums differed although no row was wrong, which forced lookups.
- A command keeps asking a zone that is cut off from the others, if the operator still reaches it.
- In one of two runs, two sites' nodes that had started on each other's disks left one site's other two disks untrusted. Answers stayed exact and `partial`. The cause is not known.
- With 12 to 18 nodes on four or five saturated cores, statements under load failed for minutes: nodes missed the timeout of 1 s, and voters did not answer. On ten cores the long check passed.
