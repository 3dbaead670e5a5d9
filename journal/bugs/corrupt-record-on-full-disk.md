# A corrupt record kept a site node with a full disk from starting

**Found by** an independent test of the core, run by a model. Reproduced on 0.2.0 with a full memory file system and one changed byte.

**Cause.** Salvage copied the records after a corruption to new files, and a failed copy halted the node: at a start for an open file, and at the first scrub for a sealed one.

**Fix.** Without space, the file is renamed to `.corrupt` and its intact records are read in place. The scrub and each start try the copy again. The file is deleted with its last segment.

| Option | Result, by reasoning |
|---|---|
| Drop the records that do not fit | They can be the only intact copies. |
| Hide the file until there is space | A peer could then catch up from this node without batches that it holds. |

**Cost.** None while the disk has space. Earlier releases ignore a `.corrupt` file, and copy its records from a peer.

**Test.** `RecoveryTest.keepsIntactRecordsOnAFullDiskAndRepairsTheFileLater` and `evictionKeepsACorruptFileThatHasUnreleasedRecords`.
