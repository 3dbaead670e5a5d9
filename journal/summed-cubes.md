# Cubes from cubes

**Problem.** Every cube was built from raw rows, five times in an event's life, and recounted as often. That was most of [what ingest had lost](ingest-regression.md).

**Method.** `bin/benchmark lifetime --event-rate 29000 --duration 45m --idle 0s --recount-interval 15m --seed 1` with a 5 GB heap: 78M events at production's density, on one thread of a busy virtual machine.
Figures are CPU ns per event on one replica, of single runs. The machine's load moves them by up to 30%, so each row also has the folds, which did not change, as a reference. Planned rows do not depend on the load.

| | Folds and flushes | Merges and cubes | Recount of raw rows | Recount of cubes |
|---|---|---|---|---|
| Before | 601 | 1,211 | 222 | 290 |
| Summed cubes, with remembered plans | 537 | 697 | 224 | 348 |
| And a faster recount of cubes | 605 | 848 | 240 | 138 |
| And [the recount of a growing hour from its new rows](incremental-recount.md) | 709 | 973 | 153 | 159 |
| Before, run again beside the next row | 626 | 1,177 | 237 | 338 |
| All of it, with provisional cubes, and merges divided at the open day's cutoffs | 637 | 609 | 214 | 226 |

**The price is coarser tables within the day.** These are the mean rows that the plans of reports read, by one, two and three dimensions:

| | From raw rows | Summed | Summed, and divided at cutoffs |
|---|---|---|---|
| Largest advertiser | 753,000; 6.7M; 11.6M | 709,000; 8.4M; 13.0M | 1.31M; 9.3M; 13.9M |
| Fourth largest | 197,000; 846,000; 1.27M | 178,000; 1.03M; 1.40M | 268,000; 1.07M; 1.44M |
| 51st largest | 24,500; 58,400; 79,500 | 24,500; 59,700; 78,800 | 46,500; 70,200; 83,800 |

The last column has 118 segments instead of 47. It applies to the reports that serving tables do not answer.

## Decisions

**A later cube sums its inputs' tables.** The chooser runs as before, but only over the cuboids that the inputs can supply from a third of the rows or less. So it still adds coarser rollups, such as days
from quarter hours, and no finer one. An input without a suitable table supplies its raw rows, so any mixture is right.

**Base tables are joined, not merged.** Their leaves are copied with new codes. Codes keep their order, so each tree stays valid, and one tree over inputs of different times would have been divided by time about as often.

**A plan is remembered** for each advertiser, type and size. That saves the choice, a tenth of a build, and gives the next tier equal inputs. Independent choices differ by sampling noise, and their intersection is poor.

**Finer rollups come back by a build from raw rows,** at 24 times the size or a span of 12 hours. On three replicas, 0.1 µs per event is 0.009 cores of a production shard, which a few reports a second outweigh.
Where open days have serving tables, only fallbacks and reports over several advertisers read these cubes, and large partitions are always summed.

**A dense flush gets a provisional cube at once,** for the advertisers with 1/32 of its rows or more. Their reports otherwise scan every row that waits for its first merge. At 94,000 events a second for four minutes, side by side,
the largest advertiser's reports by one dimension read 421,000 rows instead of 1.3M, and its scan took 3.4 ms at p50 instead of 5.4. Merges and cubes rose from 368 to 480 ns, and their recount from 118 to 155. Only the first table's last row includes this.

**Declared dimensions take the inventory axis** in tables of their own, with their own directory. The trees, planner and scans needed only a map from a group to its axis. A sixth axis would have widened every row and index entry,
and levels for up to 64 dimensions would have multiplied the 540 cuboids that a plan compares. The cost is that such a table has no inventory and no second declared dimension.
Cuboid ids therefore keep their radix. A footer records the levels, and a file with others is refused instead of being misread.

## Not done

| Option | Why not |
|---|---|
| The first cube of all advertisers from the flush's rows | A flush has a sixth of the rows of a first cube, and numbering the tuples and writing 3,000 sections are costs per cube. Decoding the segments is only about a fifth of a build. |
| Sealing at the day's end, with late rows added by summing | Serving tables are named by the seal, so each of two days of late events would invalidate them. Summing the cube at the day's end removes the same builds from raw rows. |
| Never merging raw rows | 8,640 segments a day exhaust the mappings, and [a longer flush interval](ingest-regression.md#rejected-flushing-at-2m-rows-or-60-s) slows scans. One merge costs about 0.17 µs. |
| Fewer tables in the first cube | Reports read the newest minutes from the shards even with serving tables. |

## Wrong guesses

- Summing was expected to cost a tenth of a build. It costs about a third: the largest advertiser gets its first base table in that tier, from raw rows, and the tuples are numbered again.
- At 100,000 events a second, one cube of 6M rows was merged with 2M newer rows, which are too many to read for every table. So it was built from raw rows again. Such segments are now merged before their first cube.
- With two million publishers, builds were suspected. Most of the time went to the recount of raw rows, which recoded the rows of several dictionary generations only to hash them.
  At 29,000 events a second for ten minutes with a 3 GB heap, that recount fell from 9,899 to 524 ns, and the total from 15,257 to 5,533. Ordinary data took 1,615. With 6 GB, where generations last longer, two million publishers took 2,377.
