# Sealed days

## The problem

A production day kept the 300 or more segments that suit deduplication, each with a slice of time and a few hundred rows of every small advertiser.
The dictionary that they referred to grew for years. Each replica had different files of the same rows, so a repair, an archive and a backup could share nothing.
Every file was mapped, and named in a manifest that was written every few seconds.

## Decisions

**Segments by advertiser, in the existing format.** A single raw file per day would need row numbers above 2^31, and would make a purge or one bad block cost 70 GB.
About 20 segments of 128M rows keep every reader unchanged, are written in parallel, and need one filter probe per lookup, because each records its range of advertisers.

**Random local names, and a content hash beside them.** The first plan named files by their hash. But a day that is sealed again can produce a file equal to one whose
deletion is pending, or to one in use, which a failed attempt would then delete. `FileEntry.contentHash` identifies a file without those races.

**One cube per day.** A cube per segment would let a purge rebuild a twentieth of a day. But each cube has its own lists of tuples, which queries cache, and 14 copies
per day would fill that cache. Not built. So a purge still rebuilds the cube of every day on which the advertiser has rows.

**Adoption needs equal digests.** The alternative was to adopt any earlier state of the day and store the difference. It would survive a steady trickle of corrections, but
a builder's extra rows would become retractions instead of an error, and deduplication assumes that a retracted row lost to a better one. Instead, replicas reserve their
partitions as soon as they see a peer build the same rows, and seal again if they have diverged.

**The builder verifies too.** At first only adopters were to verify. But after rejecting a build they run the same code themselves, so a bug in an encoder would have spoiled all three copies.

## Measurements

One day of the largest advertiser at a sixth of its density (120M events), on 16 cores of a shared 32-core machine with 8 background threads, on a memory file system, one run with a profiler:
78 s and 1.9 µs of CPU per event. The cube took about half, the verification a quarter (the recount 18%, raw rows 5%), and rewriting the segments 17%.
Only three threads were busy on average: there were three segments, and the recount ran on one thread. It is now divided into up to 64 parts.

Raw rows grew from 11.9 to 12.9 bytes for that advertiser, and from 13.2 to 13.3 for the others (short ids). The probable cause is that codes in the order of values no longer give frequent values small numbers.

`bin/benchmark history`, with 20 segments a day on a memory file system and two cores:

| Build | Days | Open | Median commit | Mappings | Heap |
|---|---|---|---|---|---|
| The manifest in two parts | 112 | 0.36 s | 3.3 ms | 2,815 | 31 MiB |
| | 1,126 | 1.3 s | 19.4 ms | 25,120 | 101 MiB |
| Versions share the files of old days; at most 4,096 mappings | 112 | 0.33 s | 0.9 ms | 2,826 | 32 MiB |
| | 1,126 | 3.5 s | 5.6 ms | 4,438 | 172 MiB |
| Footers are read without a mapping (2,000 commits instead of 300) | 112 | 0.24 s | 0.4 ms | 2,816 | 32 MiB |
| | 1,126 | 1.2 s | 3.1 ms | 4,437 | 94 MiB |

The limit first made the start slower, because every file was mapped to read its footer and then unmapped. A commit writes 269 bytes at either size, but
still makes several passes over the list of days, and each file keeps its footer on the heap. Both grow linearly. At 3 ms every 10 s, and 60 MiB of 38 GB, I left them.

At full density the largest advertiser's 750M events took 271 s and 1.3 µs each on 4 background threads, in a build that skipped the verification. I first took that for the gain of the divided recount, which has not been timed by itself.
