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
