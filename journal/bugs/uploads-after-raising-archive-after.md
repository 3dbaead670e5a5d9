# Raising `archive_after` did not stop uploads

**Found by** an independent test of the operator's tools, run by a model. It followed the documented change of `archive_url`. Segments moved to the old location after it was copied, and were lost with it.

**Cause.** A partition with any archived segment moved its other segments at any age, including those that a purge had rewritten.

**Fix.** The age applies to every segment. It is checked again after each upload, because a second test found that a slow one could end after the copy.

**Cost.** Such segments stay local until their day reaches the new age.

**Test.** `ArchiveTest.uploadsOfAPartlyArchivedDayStopOnceItIsNotOldEnough` and `fileStaysLocalIfItsDayIsNotOldEnoughAfterTheUpload`. Two earlier tests passed without the fix too, and were discarded.
