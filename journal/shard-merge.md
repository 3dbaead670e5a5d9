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

## At production density, rounds must skip rows

With cubes, a shard can answer a top-N from a small part of its rows. But each lookup still scanned all rows by hash, and many
orders fell back to merging every group. Rounds are now subqueries with key restrictions, or over the click and conversion tables
only; docs/query-engine.md lists the methods.

On the shard-day benchmark (32 cores, 500 ad hoc queries cancelled after 1 s, one stored shard standing for 16), the cores per shard
fell from at least 184 to at least 103, and 14 queries still timed out. The methods were measured together, and scans changed
between the two runs too. Identical shards flatter every proof, since they all name the same candidates.

That run's slowest queries repeated full scans. These rules followed, and were not measured one by one:

| First guess | What was wrong | Now |
|---|---|---|
| The threshold algorithm suits every ascending order | A group may be on one shard only, so the bound is one part while the N-th total has 16. Only zeros prove. | A shard declines unless its key cutoff finds N zeros. |
| If the sparse tables fail, try the threshold algorithm | It fails for the same reason, after a full scan. | Too few sparse groups continue with the groups at 0; other failures go to the merge. |
| Widen every failed guess | Most were far from a proof. | A sparse search widens after a lookup only if an eighth of the report is proven. |
| One shard gains as much as 16 | Restrictions skip no raw rows, and a small advertiser has mostly those. | One round after the probe. |

The property test found one wrong derivation: `clicks = 4` bounds every part by 4, but does not make it 4.

Not built: the bound `ctr <= clicks` for a descending order. It would shrink the candidates, but not the scan of their impressions.

## Fingerprints

The highest `cpm_micros` of 1.75M groups on each of three shards, in CPU µs per group and shard beyond the scan. The machine had
2 cores and a load of about 20, which slows everything that misses the caches. The goal of 0.1 µs was missed.

| Version | Shard | Merging node |
|---|---|---|
| Keys in every round (forced by a limit of 44,000; the others have 100), two runs | 0.45 to 0.51 | 0.35 to 0.50 |
| Fingerprints, merged in a table that follows the hash order, four runs | 0.20 to 0.26 | 0.11 to 0.14 |
| And a sample's N-th rank drops most groups before any sort; both hashes come from one decoding, five runs | 0.25 to 0.33 | 0.07 |

The profile blamed decoding each key twice, but decoding once did not lower the shard's time. Much of that time is cache misses on
the values' hashes, and hashing each string once per scan. Hashes that the dictionary keeps across queries are the next thing to try.

With 64 bits, 3% of merges of a billion groups would have a collision, so a fingerprint also includes the 30 bits of the range hash.

## Merging on the shards' nodes

35M groups on each of 16 shards are about 11 GB of fingerprints and sums, too much for one coordinator's link. Shards could push
ranges to their owners, but that needs its own flow control and failure handling. Instead the coordinator opens a second session
on each node, like an inner node of a merge tree, whose children are the query's existing sessions. Leases, chunks and the restart
after a failure apply unchanged. This was tested in simulation only, where no node of four shards receives 40% of the bytes.
