# A stalled catalog upload blocked the others

**Found by** an independent test of reports, run by a model.

**Symptom.** After a client had sent 1 MB of 8 MB and stalled, the next upload on that node took 74 s.

**Cause.** The lock that keeps one upload in memory at a time was taken before the body was read.

**Fix.** The body goes to an unlinked file in `data_dir` first.

**Cost.** Up to 32 MiB of disk for each running upload.

**Test.** `CatalogTest.stalledUploadDoesNotDelayAnother`.
