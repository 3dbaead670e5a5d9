# The order of an open day's cube values

**Problem.** Cubes number their values in the order of the texts. An open day's dictionary keeps growing, so each build merged the new texts into a sorted list.
With two million publishers, numbering the values took 561 ns per event and replica, half of all compaction.

**Decision.** Only sealed days need the full order. Provisional cubes use the order of the value codes, and read no text. Other cubes of an open day order values
by their first 16 bytes, which keeps the values of a prefix filter together. The recount checks that such a cube's tuples are distinct; it checks their order only in sealed days.

These are CPU ns per event and replica, from single runs of `bin/benchmark lifetime` on a busy machine:

| Data | Change | Numbering values | Merges and cubes | Recount of cubes | Total |
|---|---|---|---|---|---|
| Ordinary, 100,000 events/s for 3 minutes; side by side | Provisional cubes and the recount, together with [rows by column](../fold-cost.md) | | 580 to 499 | 218 to 145 | 1,895 to 1,724 |
| Two million publishers, 29,000 events/s for 6 minutes, 3 GB heap; one after the other | Prefixes, together with the radix sort and the filters' buckets | 561 to 172 | 1,061 to 595 | | 2,914 to 2,100 |

Reports planned about as many rows as before. Side by side at the second row's settings, two million publishers now take 2,466 ns and ordinary data 1,985: 1.24 times as much.
Most of the difference is in adding values to the dictionary. The run has 10M events, far fewer than a day.
