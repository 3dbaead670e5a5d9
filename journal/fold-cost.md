# An event's cost by stage, against its roofline

**Problem.** The target of `bin/benchmark steady` is 4 µs per event over six copies, without serving tables. The estimated roofline is 1.56. **The target is missed.**

These are CPU µs per event, from single runs with `--set store_cutoff_period=0s` on a virtual machine whose hardware threads were all busy. There the code
that had taken 10.2 took 13.7. The site's work hardly changed, so it shows the noise: central nodes went from 2.04 to 1.74 times the site's cost. The second run also has the other changes of that time.

| Stage | Before | After | Roofline | What stands in the way |
|---|---|---|---|---|
| Site, three nodes | 4.51 | 4.07 | 0.48 | Parsing is 1.63, network 0.93 and disk 0.58. No part of the parser is above a third of it. |
| Folds and flushes, three replicas | 2.64 | 2.20 | 0.39 | Each replica decodes, translates, sorts and encodes every row. Flushes are 0.86 and the dictionary 0.48. |
| Merges and cubes | 2.57 | 1.90 | 0.35 | Each replica builds its own cubes, about 1.2. They answer the reports that serving tables do not. |
| Reconciliation | 1.57 | 0.84 | 0.22 | Every row and cube is read again. |
| Central event loops and network | 1.36 | 1.29 | 0.12 | About 0.47 is the kernel's work to wake threads. |
| Collector and other threads | 1.06 | 0.84 | | |
| **Total** | **13.71** | **11.14** | **1.56** | The profiles are flat, so a large gain needs less work per event, such as one build per shard. |

In `bin/benchmark lifetime` with its defaults, run side by side, a replica's cost fell from 6.93 to 6.49 µs. Nearly all of that is in sealing and recounts: folds and merges of
such sparse data gained nothing. The target of 12 µs for all copies, with serving tables, is **missed**.

A backfill of 6M events over 35 days (`--event-rate 150000 --duration 40s --speedup 75600 --recount-interval 1m --idle 5m`) fell from 7.13 to 6.53 µs, of which sealing is 3.62.

Requests of 300 events at 29,000 events/s cost the site 19.0 µs per event, against a target of 7: **missed**. Disk threads take 6.7, network threads 6.2, parsing 2.3 and HTTP 2.1.
About 8.5 of it is in the kernel, with 3.3 in `fdatasync`. Fewer syncs would mean delaying acknowledgements.

## Changes

| Change | Its own gain, per row and replica |
|---|---|
| Rows are stored by column, in pooled blocks | None in folds and flushes (756 and 772 ns). The recount of raw rows fell from 237 to 201 ns. |
| [An open day's value order](bugs/open-day-value-order.md) | See there |
| [Filters divided by time](filters-by-time.md) | See there |
| Keys are sorted by their leading bits | 49 to 18 ns for 3,000 keys, 63 to 19 for 100,000, and 19 to 17 for 100 |
| A block is decoded once for its short sections | None measurable (totals of 1,705 and 1,708 ns) |
| Mirrors split joined batches by column | Per event, for 60,000 events: 569 to 495 ns on 16 shards, and 715 to 575 on 64. None for 15,000 on 16. |

## Options that lost

| Option | Result |
|---|---|
| [A parser that finds a line's separators first](options/separator-parser.patch) | 1,092 to 1,052 ns per line; nothing with page URLs or escapes |
| [A tuple dictionary without branches](options/branch-free-tuple-dictionary.patch) | 1,232 and 1,231 ns |
| A parser that looks up a group's whole span of bytes | Not built. Its prototype's 273 ns omit encoding. Tokenizing takes 368 ns and tuples 326, and the gain is estimated at 185 to 350. |
| Decoding a column's byte planes in one pass; packing bits in groups | 4 and 3 ns per row |
| `-XX:MaxInlineLevel=7 -XX:InlineSmallCode=1000` | The central nodes' JIT took 101 instead of 135 CPU seconds in three minutes, but other work took about 5% more. |
| Tuple codes that last for a whole stream | Not built. Decoding and the dictionary take 0.75 µs on three replicas. The gain is estimated at 0.3 µs with one shard and 1.5 with 16, and frames would depend on earlier ones. |

**Wrong guess.** Narrow rows and fewer allocations were expected to give most of the gain. The collector takes only 0.4 to 0.5 µs, and the layout by column did not make folds cheaper. Narrow rows were not built.

## A profile with the kernel

async-profiler sampled all six nodes for 120 s of `bin/benchmark steady --set store_cutoff_period=0s`, after 80 s of warm-up, on four cores of a busy machine. The kernel's accounting gave 9.6 µs. The rooflines are estimates.

| Stage | CPU µs per event | Of it in the kernel | Roofline | Largest parts |
|---|---|---|---|---|
| Site: parsing and encoding | 1.36 | 0.04 | 0.14 | Tokenizing 0.40, tuple dictionaries 0.31, LZ4 0.12, the check by decoding 0.08 |
| Site: network | 0.83 | 0.33 | 0.08 | Loop tasks 0.19, sending 0.15, sleeping 0.10, encryption 0.03 |
| Site: disk | 0.52 | 0.37 | 0.12 | `fdatasync` 0.21, writes 0.10 |
| Site: HTTP | 0.34 | 0.15 | 0.10 | Receiving 0.08, the copy to blocks 0.04 |
| Site: sums for the audit, scrub, loop | 0.29 | 0.05 | 0.04 | Decoding 0.09, hashing 0.08 |
| Folds | 1.28 | 0.10 | 0.20 | Dictionary 0.39, rows and filters 0.29, decoding 0.23, insertion 0.18, lookups 0.09 |
| Flushes | 0.68 | 0.08 | 0.19 | Encoding 0.11, sorting 0.09 |
| Merges | 0.47 | 0.06 | 0 | Reading 0.13, encoding 0.10 |
| Cubes | 1.36 | 0.08 | 0.35 | Hash probes 0.27, copies of rows 0.12, translations 0.08 |
| Recounts | 0.83 | 0.03 | 0.22 | Raw rows 0.51, which a merge makes it read again; cubes 0.29 |
| Central loops, network and timers | 1.40 | 0.46 | 0.12 | About 33 ms a second on each node at any rate; no part above 0.1 |
| Central collector | 0.24 | 0.02 | | |

No method takes over 2% by itself. The stages that handle rows are 3 to 10 times their rooflines, and the machine explains a part: one parser in a loop took from 706 to 1,160 ns within an hour, depending on the other
hardware threads, and 10 to 20% more with 30 ms of sleep between requests. To reach 4 µs, whole stages would have to go, such as two of the three merges, cube builds and their recounts, which needs a leader for each shard.

Serving tables of open days add about 3.3 µs on one shard: 13.6 in all, in a run that includes their first builds. At production's density, `lifetime --event-rate 29000 --duration 10m --idle 4d` took 3.15 µs on each replica:
folds and flushes 0.72, merges and cubes 1.13, sealing 0.89, recounts 0.21, and the rest 0.19. Its profile is as flat.
The two runs add up to about 18 µs for an event's whole life, against a target of 12. That sum is a model: it counts the seal's write on all three replicas, and omits the tables of sealed days.

| Further option | Result, with the versions side by side |
|---|---|
| [The flush gathers its rows by column](options/gather-by-column.patch) | 39 instead of 26 ns per row. At full size that copy takes 13 to 18% of the fold threads' samples, which a memtable of that size on this machine did not reproduce. |
| [Cubes probe their hash table without branches](options/branch-free-cube-probes.patch) | Merges and cubes took 374 instead of 357 ns. |
| Heap regions of 8 MB, so that fewer large arrays start a marking cycle; compact object headers | 2.33 µs against 2.35 on a peer. The replica with both was the mirror, and its other threads cost the same as theirs. |
| `-XX:-TieredCompilation` on a site node | 1.37 against 1.24 µs |
| Looking up the raw text of the two small groups | Not built. The client group's fields are not adjacent in the workload's lines, so only two fields would be skipped. |
