# The cleanup deleted a day's last copy

**Found by** an independent test of the archive, run by a model. A purge rewrote an archived day, and the new file's objects were lost. All replicas reported that,
and the cleanup still deleted the old file, which had the only copy of another advertiser's 3,000 rows. The same test noticed, by reading, that a watermark only had to pass a file's mark once.

**Cause.** The guard listed the one-byte markers of the referenced files, but not their parts, and ignored the scrub.

**Fix.** Before it deletes, a sweep lists the parts of every referenced file, and needs a receipt for exactly those versions. Files of 0.1.0 have no receipts, so their parts
must only exist. A replica refuses to report its references while its scrub has a corrupt file or one of its watermarks is held. The oldest watermark must also have advanced since the previous sweep.

**Cost.** One listing per archived file in each sweep that has something to delete. After a move of the archive changes the ETags, deletions wait until the scrub has read every file.

**Limit.** Corruption that changes neither the size nor the ETag or modification time is still found only by the scrub.

**Tests.** `ArchiveSweeperTest.keepsOtherFiles...` and `deletesNothingWhileAWatermarkIsHeldAfterPassingTheMark`.
