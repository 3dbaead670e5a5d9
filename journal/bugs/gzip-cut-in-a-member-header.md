# A gzip file that was cut inside a later member's header loaded without an error

**Found by** reading, in an independent test of the clients, run by a model.

**Symptom.** `load` saved the earlier members of concatenated gzip files and exited with 0, if the last whole member ended at the end of a read buffer.

**Cause.** The JDK reads the next header past its own buffer, and ignores an early end there. `StrictGzipInputStream` counted only the bytes left in that buffer.

**Fix.** It counts all bytes that were read after the deflate data, and allows only the trailer's 8. Zstandard did not have the bug.

**Test.** `ContentEncodingTest` cuts the second member at every length, with every read size.
