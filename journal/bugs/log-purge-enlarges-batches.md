# A purge enlarged the site log

**Found by** an independent test of the core, run by a model.

**Symptom.** Removing 1% of the rows grew a site's data directory by 9%, although the purge's space check allows only for a copy of the same size.

**Cause.** Zstandard batches were rewritten as LZ4.

**Fix.** A batch keeps its compression.

**Test.** `LogPurgeTest.purgeDoesNotEnlargeAZstdBatch`.
