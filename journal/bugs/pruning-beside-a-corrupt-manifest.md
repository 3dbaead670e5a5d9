# The pruner deleted the chunks of another shard's corrupt manifest

**Found by** reading.

**Symptom.** A node name that a cancelled split had used wrote backups of a new shard. One corrupt read of the cancelled shard's manifest deleted its chunks.

**Cause.** The pruner kept all chunks beside a corrupt manifest of its own shard only. It also took the other shards' manifests from a second, unchecked listing.

**Fix.** Any corrupt manifest of the author postpones the deletion, and an empty listing is an error.

**Cost.** If that manifest stays corrupt, the author's unused chunks stay until `backup reclaim` deletes it.

**Test.** `DocumentCopiesTest.prunerKeepsTheChunksOfAnotherShardWithTheSameAuthor`.
