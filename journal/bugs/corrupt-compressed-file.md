# Rows of a corrupt compressed file were saved

**Found by** an independent test of the clients, run by a model.

**Symptom.** With one flipped bit in a gzip or zstd file, `load` failed at the trailer, but had saved altered rows. After the intact file was loaded, reports
had up to three invented events.

**Cause.** Rows were sent as they were decompressed, and the checksum comes last.

**Fix.** `EventFiles` decompresses the whole input once before it reads a row, and copies a stream to a temporary file for that. A truncated file saves nothing either,
because a flipped bit can show as an early end. Buffering the rows instead would need memory or disk for the uncompressed size.

**Cost.** A second decompression, which was not timed. A compressed stream is loaded only after its end.

**Test.** `CompressedFileTest.flippedBitGivesNoEventOrTheOriginalOnes`.
