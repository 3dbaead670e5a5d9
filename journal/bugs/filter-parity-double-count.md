# A damaged filter counted duplicates twice

**Found by** an independent test of the core, run by a model.

**Symptom.** After 50 words of a segment's filter were overwritten with words of valid parity, a retry of 1,000 events made the count 1,185.

**Cause.** Each word had a parity byte, which misses two flips in one bit column, and any word from another place. A lost bit makes a stored identity look new.
The index of a table's blocks had no check at all: a corrupt entry could name another intact block, whose own checksum passed.

**Fix.** Segments of format version 5 store a CRC-32C for every eight words, apart from the words, and each probe verifies it. The filters of older segments cannot be
verified, so lookups read their rows instead. An index entry must continue the previous one and lie between the neighboring columns, which also covers old files.
Verifying a whole file at its first use was rejected: it reads gigabytes within a fold, and misses later damage. The other structures of data files already have 32-bit checksums.

**Cost.** Not benchmarked. A filter takes 2.125 bytes per event instead of 2, a probe touches two cache lines or pages instead of one, and loading a block reads three more index entries.
Late events and backfills fold more slowly into segments of earlier releases, until those are merged or sealed. For days that 0.1.0 archived, they now always read the archive.

**Tests.** `ThreadedStoreTest.replayDetectsFilterWordsWithValidParity`, `TableTest.reportsIndexEntriesThatNameOtherBlocks`.
