# A truncated last CSV row was saved if the file was compressed

**Found by** an independent test of the clients, run by a model.

**Symptom.** The exporter in `export | gzip > events.csv.gz` died inside a number. `load` saved a cost of 250 for 250,000, and exited with 0.

**Cause.** The [fix for plain files](truncated-csv-row-saved.md) took a trailer as proof of a whole text. A compressor writes one at any end of its input.

**Fix.** The last row of compressed CSV is checked like any other.

**Cost.** A valid compressed file without a final line break can need `--assume-complete`.

**Test.** `CompressedFileTest.rejectsARowThatWasTruncatedBeforeCompression`.
