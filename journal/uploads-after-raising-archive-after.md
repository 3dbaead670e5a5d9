# Raising `archive_after` did not stop uploads

**Found by** an independent test of the operator's tools, run by a model. It followed the documented change of `archive_url`. Segments moved to the old location after it was copied, and were lost with it.

**Cause.** A partition with any archived segment moved its other segments at any age, including those that a purge had rewritten.

**Fix.** The age applies to every segment.

**Cost.** Such segments stay local until their day reaches the new age.

**Test.** Only the original procedure, on real processes. Two tests of a single store passed without the fix too, probably because they had no sealed day, and were discarded.
