# Doubling the shards

**Problem.** A split was one command for one shard, on six new machines. Doubling 16 shards took 16 copies in a row.

`topology grow-shards` names the final count, so repeating it after any interruption is safe. Each step follows from the topology and the hosts file alone: a machine is free if no node has its address.

| Option | New machines for 16 shards | Outcome |
|---|---|---|
| All splits at once | 96 | Built. One round of copying. |
| A removed parent's machines serve later splits | 51 | Built. Rounds of 8, 4, 2, 1 and 1 splits, with no new invariant. |
| The parent becomes its own lower child | 48 | Not built. A data directory, its coverage, digests, sealed files, archive and backups all belong to one hash range. Each would need a state in which half of its rows are dead, and the split could not be cancelled. |
| A child runs beside its parent on the same machine | 48 | Not built. Two heaps and one and a half shards do not fit a machine that needs a split. |

**Queries move one shard at a time.** Serving tables are placed on the nodes of active shards, and copied only from those. If all parents retired together, every table would be lost,
and reports would fall back to the shards until all were built again. A table's copies are on different shards, so one survives each single step, and the command waits for the children's tables before the next.
That costs at least 20 s for each shard.

`GrowShardsIT` doubles two shards in three zones under load, and kills the command twice. `GrowShardsSimulationTest` does it under random faults, with three concurrent operators.
The reuse of a machine has run only in the simulator and in `GrowShardsTest`, because a local cluster gives every node new ports.
