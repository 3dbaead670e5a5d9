# The scrub skipped a log file that a damaged disk could not open

**Found by** reading, during an independent test of the operator's tools, run by a model.

**Cause.** Every failure to open an existing file counted as temporary, like a lack of descriptors. After a permanent `EIO` the node kept reporting the file's batches as stored.

**Fix.** `EIO`, `EUCLEAN` and `EBADMSG` on opening count as corruption, as a failed read does: the node deletes the file and copies its batches from a peer. It halts if
it cannot delete the file. Counting repeated failures was rejected, since a lack of descriptors can last too, on all three nodes.

**Test.** `RecoveryTest.scrubRepairsAFileThatFailsToOpenWithAnIoError` in the site log. [translated-io-errors.md](translated-io-errors.md) has two cases that this fix missed.
