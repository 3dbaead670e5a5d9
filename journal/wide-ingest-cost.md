# Ingest with many dimensions or page URLs

**Problem.** The [wide data set](../docs/schema.md#cost) should cost at most twice the built-in one's CPU time. It cost 2.9 to 3.9 times, and one period of 12 s took 108 µs an event.

**The cause was the end of a dictionary generation.** With a 1.5 GB heap, the URLs fill at least one in every period of 30 s at 30,000 events/s. These are CPU µs per event over all copies, from async-profiler with the kernel,
in two runs of `bin/benchmark steady --wide-schema --event-rate 30000` on four cores of a busy machine. The runs were consecutive, so a part of each difference is noise: the unchanged network threads took 18% less.

| Stage | Before | After | Depends on the number of generations |
|---|---|---|---|
| Site: parsing and encoding | 5.5 | 4.0 | |
| Site: the rest | 5.2 | 4.3 | |
| Conversion of full dictionaries | 10.8 | 6.7 | Yes |
| Recount | 9.1 | 3.4 | Yes |
| Lookups and additions in the dictionary | 5.3 | 3.9 | In part |
| Cubes, mostly of the 27 declared dimensions | 4.5 | 3.1 | |
| Union of the dictionaries | 1.6 | 0.9 | Yes |
| Decoding, rows and flushes | 4.5 | 3.3 | |
| Collector, event loops, network and disk | 7.5 | 4.9 | |
| **Total, by the kernel's accounting** | **57.8** | **36.1** | |

## Changes

Each gain is in ns per event and replica, from profiles of `bin/benchmark lifetime --wide-schema --event-rate 30000 --duration 100s --idle 0s --recount-interval 30s` with a 1.5 GB heap.
The versions ran side by side, where equal code differs by 3% in the total. That total fell from 13,285 to 8,974.

| Change | Its stage, before | After |
|---|---|---|
| A full dictionary's successor keeps the advertisers' codes. Sections are ordered by those codes, so a recount had read every generation but one in a random order, and loaded 50 blocks for each small section. | 1,490 | 975 |
| The recount reads the hashes of declared values in bulk | 820 | 390 |
| Single values are verified in their order. Each tuple had decoded a block. | 1,320 | 600 |
| The conversion reads 32 values ahead, for the merge and for the encoder | 670; 580 | 510; 250 |
| Its sort takes six bytes a level instead of three, and compares a few texts directly | 510 | 330 |
| Its encoder finds symbols of up to two bytes in a table, and longer ones by three bytes. The output is the same. | 940 | 450 |
| Large buffers come from `calloc`, which leaves fresh pages untouched | 610 | 440 |
| The lookup cache grows only for tuples that fit its lines, and a declared column has no index from values to tuples | 1,810 | 1,490 |
| Declared columns are encoded by column | 300 | 100 |
| Declared cubes select a type's rows without decoding them, and add two measures in a pass | 680 | 490 |
| Later, with a 2.5 GB heap: they skip the sum by day within one quarter hour, and small tables double | 730 | 590 |
| At a site, values of up to 15 bytes are interned as two words, without a queue; a parser alone, per event | 3,400 | 2,840 |

Built-in data gains nothing from these: its total was 1,083 and 1,105 ns, and its parser took 706 and 724 ns, or 755 and 730 with requests of 300.

## Page URLs as placements

`--page-urls --event-rate 50000` fell from 16,435 to 15,242 ns with the changes above. Two fifths of the rest looked the live dictionary's new values up in the union, each by a binary search through compressed blocks.
The benchmark's scans cause that, and with this heap the blocks' first values do not fit their cache.

| Change | Its stage, before | After |
|---|---|---|
| Up to 32,768 values are sorted, and each result bounds the searches of its neighbors | 6,580 | 3,060 |
| Tuples are verified in the order of their column with the most values | 1,600 | 1,080 |

## Options that lost

| Option | Result |
|---|---|
| [Buffers from `mmap`, and short entries compared as one word](options/mapped-dictionary-buffers.patch) | Totals of 8,687 and 8,693 ns |
| A lookup cache of half the size | 2% less for wide data and 5% more for built-in data, both near the noise |
| The recount's terms in a loop of longs only, which can be vectorized | 400 and 380 ns |

## What stands in the way

**The target is missed.** With all changes, `steady --event-rate 29000 --period 40s` and 2 GB heaps took 44.8 µs an event for wide data and 14.4 for built-in data, which is **3.1 times** as much. The runs were consecutive,
at load averages above 60, and the wide periods ranged from 40 to 50 µs. The earlier ratio of 3.9 was at 15,000 events/s, where a node's fixed costs lower it, so the two are not comparable.

An event has 2.8 times the bytes as text, 3.3 times in the log, and 32 dictionary lookups instead of 4 at the site and on each replica. So each stage that handles rows costs three to four times as much, and only the
fixed costs of a node bring the ratio down. Adding, logging and converting new tuples, most of them URLs, also takes about 3.5 µs an event on each replica. A larger heap defers the conversion until midnight, and converts a repeated URL once.

The largest remaining stage is the declared cubes, which read the section and probe a hash table once for each dimension. Sorting a section once and indexing arrays by value would save an estimated 2 µs. It was not built.
