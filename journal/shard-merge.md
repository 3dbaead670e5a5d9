# Merging groups across shards and dictionaries

## Problem

Events are sharded by identity, so every group has a part on every shard. A top 100 of tens of
millions of groups must be exact without sending them all.

## Options

| Option | Outcome |
|---|---|
| Each shard sends its own top-N | Not exact. |
| Each shard keeps all its groups between rounds | No second scan, but gigabytes per query held across network waits, and the single-shard shortcuts could not be used. Not built. |
| Each shard keeps only its snapshot, and scans again per round | Chosen. Memory does not depend on the number of groups. |

Three methods are tried in order. Times are for two shards in one process on 32 vCPUs, with 12
million scanned rows and no network.

| Method | Example | ms | CPU ns per row |
|---|---|---|---|
| Threshold algorithm | Creative, placement by cost | 65 | 80 |
| Semi-join on groups that have a click | The same groups by `ctr` | 343 | 422 |
| All groups, by hash range | Hour and eleven dimensions by `cpm_micros` | 2,784 | 3,660 |

The whole mix had a p99 of 55 ms there. Its slowest query of 2,000, by ascending `ctr`, took 1.5 s.

A ratio has no threshold: a merged ratio lies between its parts' ratios only if every part has a
denominator, and a click often lands on another shard than its impressions. The semi-join covers the
ratios whose numerator or denominator is rare. The last method is quadratic, because both the number
of ranges and the cost of a scan grow with the data. Keeping a shard's spilled partitions between
rounds would remove that, and is the next thing to try.

## A wrong guess: dictionary generations as shards

The first version merged a replica's dictionary generations with the code that merges shards. The
property test and the system simulation both found wrong answers. A correction's retraction can be in
a newer generation than the row that it cancels. One generation then holds a group with no events and
a non-zero cost, which was dropped, or with a count of -1, which survived the merge as a row of zeros.
A shard never has such groups, since an identity stays in one shard.

The generations now share one code space per query: a value's code is the one in the first generation
that has it, looked up on first use. Retractions cancel in the same table as their rows.

## One scan per round was quadratic

A merge of all groups scanned every row once per range of about 400,000 groups per shard. A shard now keeps the packed
groups of as many later ranges as fit in memory. CPU per row for the lowest `cpm_micros` by hour and eleven dimensions,
two equal shards, 10.5M rows in all, single runs on one thread:

| Version | ns per row | Share in scans |
|---|---|---|
| A scan per round | 2,104 | 47%, and growing with the groups |
| Prefetched groups | 1,850 | 5% |
| And keys decoded a column at a time | 1,350 | |

At 2.6M and 6.6M rows the second version was slower than the first (2,300 to 2,600 against 1,600 ns), because it decodes
each key twice. Beyond the groups that fit in memory the scans still repeat, about a hundred times less often with a 30 GB heap.

Ascending `ctr` and `conversion_rate` avoid the merge. A group's ratio is at least the lowest of its parts', so the
threshold algorithm applies: 29 ns per row at 20M rows. No such bound exists for descending ratios or amounts, since a
part may have a denominator of 0 or a negative numerator.
