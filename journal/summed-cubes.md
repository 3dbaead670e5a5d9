# Cubes from cubes

**Problem.** Every cube was built from raw rows, five times in an event's life, and recounted as often. That was most of [what ingest had lost](ingest-regression.md).

**Method.** `bin/benchmark lifetime --event-rate 29000 --duration 45m --idle 0s --recount-interval 15m --seed 1` with a 5 GB heap: 78M events at production's density, on one thread of a busy virtual machine.
Figures are CPU ns per event on one replica, of single runs. The machine's load moves them by up to 30%, so each row also has the folds, which did not change, as a reference. Planned rows do not depend on the load.

RESULTS

## Decisions

**A later cube sums its inputs' tables.** The chooser runs as before, but only over the cuboids that the inputs can supply from a third of the rows or less. So it still adds coarser rollups, such as days
from quarter hours, and no finer one. An input without a suitable table supplies its raw rows, so any mixture is right.

**Base tables are joined, not merged.** Their leaves are copied with new codes. Codes keep their order, so each tree stays valid, and one tree over inputs of different times would have been divided by time about as often.

**A plan is remembered** for each advertiser, type and size. That saves the choice, a tenth of a build, and gives the next tier equal inputs. Independent choices differ by sampling noise, and their intersection is poor.

**Finer rollups come back by a build from raw rows,** at 24 times the size or a span of 12 hours. On three replicas, 0.1 µs per event is 0.009 cores of a production shard, which a few reports a second outweigh.
Where open days have serving tables, only fallbacks and reports over several advertisers read these cubes, and large partitions are always summed.

**Declared dimensions take the inventory axis** in tables of their own, with their own directory. The trees, planner and scans needed only a map from a group to its axis. A sixth axis would have widened every row and index entry,
and levels for up to 64 dimensions would have multiplied the 540 cuboids that a plan compares. The cost is that such a table has no inventory and no second declared dimension.
Cuboid ids therefore keep their radix. A footer records the levels, and a file with others is refused instead of being misread.

## Not done

| Option | Why not |
|---|---|
| The first cube from the flush's rows | A flush has a sixth of the rows of a first cube, and numbering the tuples and writing 3,000 sections are costs per cube. Decoding the segments is only about a fifth of a build. |
| Sealing at the day's end, with late rows added by summing | Serving tables are named by the seal, so each of two days of late events would invalidate them. Summing the cube at the day's end removes the same builds from raw rows. |
| Never merging raw rows | 8,640 segments a day exhaust the mappings, and [a longer flush interval](ingest-regression.md#rejected-flushing-at-2m-rows-or-60-s) slows scans. One merge costs about 0.17 µs. |
| Fewer tables in the first cube | Reports read the newest minutes from the shards even with serving tables. |

## Wrong guesses

- Summing was expected to cost a tenth of a build. It costs about a third: the largest advertiser gets its first base table in that tier, from raw rows, and the tuples are numbered again.
- At 100,000 events a second, one cube of 6M rows was merged with 2M newer rows, which are too many to read for every table. So it was built from raw rows again. Such segments are now merged before their first cube.
- With two million publishers, builds were suspected. Most of the time went to the recount of raw rows, which recoded the rows of several dictionary generations only to hash them.
