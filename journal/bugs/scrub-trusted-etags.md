# The archive's scrub did not read a bucket's objects

**Found by** reading; two documents contradicted each other.

**Symptom.** An object whose bytes changed while its size and ETag stayed was never reported.

**Cause.** The scrub trusted a bucket to verify its own contents, which not every S3-compatible storage does.

**Fix.** It reads every object, as it did in a directory.

**Cost.** Each replica downloads its whole archive once per `archive_scrub_interval`: 17 MB/s for each 10 TB at the default of 7 days. Some storage classes charge for that.

**Test.** `ArchiveTest.scrubReportsACorruptObjectWhoseVersionIsUnchanged`.
