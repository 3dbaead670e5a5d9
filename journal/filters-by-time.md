# Identity filters divided by time

**Problem.** In a replay of 3 billion events, folds took 4 to 5.5 µs per event and replica: 53% in probes of segments' Bloom filters, and 13% in lookups of their rows.
Senders replay the same hours at different speeds, so a batch overlaps many segments. Each probe read a random line of a large filter, missed the caches, and verified the line's checksum.

**Decision.** A filter has a bucket for each short range of time. A batch spans seconds, so its probes read a few consecutive lines. A block has four words instead of one,
which at the same size lowers the calculated share of false positives from 0.85% to 0.13%. Filters of earlier releases are read as one bucket with blocks of one word.

These are CPU ns per row and replica, from profiles of single runs on a busy machine:

```sh
bin/benchmark lifetime --data-dir /tmp/replay --seed 1 --idle 0s --event-rate 200000 --duration 80s --timelines 12 --speedup 22 \
  --timeline-distance 70s --set store_memtable_rows=150000 --set store_segment_rows=1200000
```

| Change | Probes | Lookups of rows | Building filters | Folds and flushes |
|---|---|---|---|---|
| Buckets | 622 to 57 | | | 2,159 to 1,520 |
| Blocks of four words, in a later pair of runs | 109 to 131 | 196 to 136 | 84 to 90 | |

The small memtable gives a short run the many overlapping segments of a long one. With the default, buckets took folds and flushes from 1,171 to 960. The replay of 3 billion events was not repeated for these figures.

| Option | Result | Decision |
|---|---|---|
| One filter per hour or day, over all segments | Not built. It would be rewritten by every flush, and each probe would still miss the caches. | Rejected |
| [One checksum call for several lines](options/combined-filter-checksum.patch) | Probes from 62 to 58 ns | Rejected: within the noise |
