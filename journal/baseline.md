# Baseline

The tag `baseline` is commit acf7b7e, the first with `bin/benchmark run`. These figures come from that command
and the product code of d547610, a few commits earlier, on a 32-core virtual machine. They are one run, with cold JVMs.
`docs/performance.md` compares later versions with the tag itself.

| Six sites, two shards, 20M events of history, 200,000 events/s, 100 queries/s | |
|---|---|
| Answers | 501 exact at rest and 500 checked during ingest; none wrong |
| Report p50 / p99 | 11.7 / 202 ms; dashboard p99 142 ms, ad hoc p99 761 ms; no refusal |
| Acknowledgement p99 | 21 ms |
| Saved to visible p99 | 367 ms |
| Events per CPU second, with reports | 21,600 |
| Bytes per event | 28.2 raw, 2.0 dictionaries, 2.0 filters, 6.4 rollups |

At 1.5M events/s on one shard, the sites kept up (acknowledgement p99 114 ms) but the replicas did not: report p99
was 1,148 ms and freshness p99 22 s, with the machine 93% busy.

The first 21-node start took 248 CPU seconds and then idled at 0.86 core, against targets of 60 s on 2 cores and 0.25.
