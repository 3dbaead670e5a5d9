# Day dictionaries

## Problem

Release 0.1.0 had one growing dictionary, and started another at a size limit or a purge. With 10.8M events whose placements are 90-byte URLs, a replica
took 483 bytes per event and 45 s to restart, because each start loaded every old generation and wrote its hash tables to an unlinked file. A filter
on one placement took 30 to 50 times as long as on ordinary data.

A sealed day must be self-contained, so it gets its own dictionary. A month's query then spans 35 code spaces, and the engine matched values by
searching each earlier dictionary for each distinct code.

## Common codes

Only the last option was built. The others' figures are estimates for 35 days of 20M URLs each.

| Option | Cost |
|---|---|
| Intern values in a shared table on first use | 2 GB of strings and 2.8 GB of translations in memory, rebuilt by queries after each start (200 CPU seconds). The number of codes is unknown before the scan, which rules out dense aggregation. |
| Group by a stored 128-bit hash | 16 bytes per value and day, and wider keys in every kernel |
| A virtual union: a bitmap per day over the merged order | Only 90 MB, but it is rebuilt at each start, and the winners' strings are scattered over 35 files. |
| Translate values, and keep filters per dictionary | Every list, pattern and cutoff is evaluated 35 times. |
| Dictionaries shared by days | Sealed days are no longer self-contained or equal across replicas. |
| **A derived file: the merged dictionary, and a packed translation of tuples per day** | One more copy of the distinct values on disk, and a rewrite whenever a dictionary comes or goes |

The file reuses the merger that sealing needs. A cube's cached list of tuples is stored already translated, so the loop over rows is unchanged. The live
dictionary extends the union in memory. A query looks up at most 4,096 new tuples itself; beyond that it starts a background task, and matches values as before.

One run each on 16 cores of a shared 32-core machine, with the data on a memory file system. "One" and "sealed" are the same store before and after sealing.
All 80 raw recounts were equal.

| `bin/benchmark shard-day --stored-days 35 --shards 4`, mean CPU ms | 5M events a day: one | Sealed | 0.9M a day, page URLs: one | Sealed |
|---|---|---|---|---|
| Dashboards, large advertiser | 21.3 | 20.9 | 13.5 | 15.5 |
| Dashboards, others | 3.4 | 3.5 | 2.5 | 2.5 |
| Ad hoc, large advertiser | 292 | 320 | 433 | 174 |
| Ad hoc, others | 30.5 | 31.7 | 38.1 | 31.9 |

With URLs the large advertiser had about 7.5M distinct ones, not 20M. Orders by a text became up to 17 times faster, since ordered codes compare as integers. Two queries
that rank millions of URLs by a ratio became 2.5 times slower, probably because they hash every value, and a compressed value takes 0.9 µs to read at random (92 ns in sequence).

| `bin/benchmark dictionaries --days 400`, 12M events, median ms over all days | One | Sealed, two runs |
|---|---|---|
| Large advertiser: one placement; top placements | 4.9; 8.6 | 6.3 to 6.6; 10.1 to 11.5 |
| Rank 100 | 2.1; 3.1 | 2.5 to 2.7; 3.7 to 3.9 |

That is 1 to 7 µs more per day, which was not profiled. Days of only 30,000 events also pay 30 bytes per event for their dictionaries, instead of 2.

## Format

Values are sorted, share prefixes in blocks of 16, and have their remainders compressed with a table of 255 substrings (FSST). A general compressor would decode a
whole block for one value. Integer arrays carry a checksum in each cache line, so a random read verifies what it reads.

| 2.2M URLs of 90 bytes, on a busy 2-core machine | Bytes each | Write, µs | Search, µs |
|---|---|---|---|
| **8-bit codes** | 34.2 | 1.1 | 7.9 |
| 13-bit codes | 33.1 | 2.5 | 12.2 |

The wider codes were expected to halve the size by covering whole words. They were removed.

| Page URLs, one day, bytes per event | Raw rows, filters and cubes | Dictionaries | Total |
|---|---|---|---|
| 0.1.0, 10.8M events, 5 GB heap | | | 483 |
| The same, open: three generations and the union | 35 | 94 | 129 |
| The same, sealed | 34 | 69 | 103 |
| 110M events, 26 GB heap: one generation | 43 | 21 | 64 |
| ClickHouse, 2M events: the comparison's raw table, and with its rollups | | | 95, and 123 |
| ClickHouse, 2M events: its smallest raw table alone | | | 70 |

The union then still stored tuple hashes, which no query reads. Leaving them out saves 9 bytes per tuple, or about 7 per event in the second and third rows.

A filter on one placement now finds its tuples in an index. At 10.8M events the large advertiser's takes 4.1 ms on ordinary data, and with URLs 5.9 ms before sealing and 2.8 ms after.

## The live generation

It ends at UTC midnight. A day's late events then fall into the next two generations, but they had partitions of their own anyway. An export of such a day
used to recode every row; it now keeps the codes of the generation with most rows.

A start loads only the live generation's log. The store above opened in 2.1 s with 1.3M URLs in it, and one of 400 sealed days in 1.0 s. A full generation of 8 GiB is slower:

| Time to open, three alternating runs on a quiet 32-core machine | 17M URLs | 20M URLs |
|---|---|---|
| A thread for each of three hash tables | 14.0 to 15.6 s | 17.4 to 18.9 s |
| With their sizes estimated from a sixteenth of the log, and prefetching | 9.8 to 11.6 s | 11.6 to 18.4 s |

The estimate had been 4 s. Page faults dominate: the JVM zeroes new memory in small pages, which were then dropped for huge ones. Leaving that replacement to the kernel
took the slowest thread from 1.3 or 1.4 µs per URL to 0.75 to 0.78 on the 2-core machine. It was not timed on the large one.

A limit of 2 GiB would keep every start under 10 s. It was rejected for large heaps: 20M equally frequent URLs at 2.5 billion events a day would fill about 450 generations a day instead of 40, each with its own
partitions, and sealing could not hold their translations. Loading without copying the tuples out of the mapped log is the next thing to try.

## A trap

Counting every tuple of a sealed day as used would make a cube's finest level the identity, and save its lookup table. But coarser levels store one representative tuple per value, and
a purge replaces the tuples that no row uses, so a representative could lose its value. A level is instead read from the file until it has been read often enough to pay for a copy.
