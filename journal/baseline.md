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

## The tag against bae0d10

One run of each on a 32-core machine, with default settings and the later commit's load driver: `run --seed 15195278
--events 20000000 --event-rate 1500000 --seconds 20 --warmup-seconds 6 --checked-queries 30`. The host stole under 0.1 cores.

| | `baseline` | Commit bae0d10 |
|---|---|---|
| Mix p50 / p99 | 31 / 335 ms | 15 / 87 ms |
| p99 of dashboard / ad hoc | 330 / 301 ms | 52 / 116 ms |
| p99 of the large advertiser's dashboard / ad hoc | 421 / 547 ms | 68 / 197 ms |
| Refused, over 3 s or partial; wrong, of 61 checked | 0; 0 | 0; 0 |
| Events/s accepted | 1,502,000 | **1,480,000** |
| Acknowledgement p50 / p99 | 38 / 95 ms | 25 / **443 ms** |
| Saved to visible p99 | 1,690 ms | 348 ms |
| Events per CPU second: live with reports | 58,100 | 79,400 |
| Backfill from a cold start, JIT compilation included | 45,600 | **42,500** |

The figures in bold are worse than the baseline's. The cause of the slow acknowledgements was not investigated. The
sustained run, which has a longer warm-up, had a p99 of 40 ms.

## Commit 2cbc6cf against 7a904cc

These commits enclose most of the later work on admission, the collector and ingest cost. They ran alternately on one 32-core
machine, with equal seeds, and with the later commit's query driver and capacity measurement in both. All totals were exact.
The host stole 0.35 cores in the second run of 7a904cc, and at most 0.13 in the others.

| | 2cbc6cf | 7a904cc |
|---|---|---|
| `query-flood`: others' p99 before it, ms | 61, 68, 72 | 57, 75, 65 |
| During it | 3,228, 2,573, 2,263 | 121, 203, 72 |
| Freshness p99 during it | 5,771, 3,612, 4,010 | 667, 722, 754 |
| The flood's refusal p99 | 270, 273, 195 | 20, 21, 14 |
| `query-overload`: answers/s | 410, 509, 454 | 885, 767, 784 |
| Refusal p99, ms | 117, 257, 129 | 87, 83, 52 |
| Answered queries' p99 | 1,520, 1,540, 1,177 | **6,551, 6,519, 6,647** |
| `compare` at 30M events: live events per CPU second | 98,000, 106,000 | 141,000, 131,000 |
| Backfill | 88,000, 89,000 | 127,000, 124,000 |

The row in bold is a regression, the cost of running query backlogs at a low CPU priority.
Phase `throughput` gave no comparison: directly after `load`, its first step ran on
uncompiled code and missed 300 ms in three of four runs, which ends the search at 168 queries/s. The other run, of 7a904cc,
reached 2,691. Run phase `queries` first.
