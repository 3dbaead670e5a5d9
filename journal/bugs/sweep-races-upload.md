# A paused sweeper deleted a file that was uploaded again

**Found by** the design review in [shared-objects.md](../shared-objects.md). A test that stores the file before each storage request of a sweep in turn reproduced it.

**Cause.** Files are named by their hashes, so a deleted name can return. Nothing ordered the sweeper's last check and its deletion against an upload.

**Fix.** The sweeper writes a marker under `deleting/`, collects all references a second time, deletes what is still unreferenced, and then removes its markers.
A node holds its reference before it lists the markers, so one of the two sees the other. The archive then retries later, and a backup stores the file as chunks.
Only the same node and generation removes a leftover marker. Removing another's after a timeout was rejected, since that is the same pause again.

**Cost.** One listing per uploaded file and per backup, and a second round of references per deleting sweep. If the first central node is replaced in the middle of a deletion, and one of those files is
built again, archiving waits until the operator deletes the marker that the error names.

**Tests.** `ArchiveSweeperTest.fileThatIsStoredAgainDuringAnyPauseOfItsDeletionIsIntact` and `nextSweepEndsAnInterruptedDeletion`.
