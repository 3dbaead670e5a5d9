# A corrupt Parquet footer made `load` hang

Found by an independent test of the clients, run by a model.

**Symptom.** With a column chunk's `total_compressed_size` one byte too small, `load` printed nothing and never ended. Other corrupt
footers ended it with a NullPointerException. The new test also showed footers that were read without an error although they lacked a
row group or had two chunks swapped.

**Cause.** Hardwood copies a page from its chunk until it has all bytes, and loops on zero-byte reads at the chunk's end. The first guess
was a lost wake-up in the waiting thread, but a timeout there would have left the loop running, and closing the reader waits for it.

**Fix.** Before any row is sent, `ParquetFooter` walks the page headers of each selected chunk. Every page must lie inside the chunk,
and the numbers of values, of the row group's rows and of the file's rows must agree. Hardwood sees only
[a footer of the checked chunks](parquet-struct-shifts-columns.md).

**Limit.** A flipped bit inside a page's values is detected only if the writer added checksums. Each bit of two small files, from pyarrow and DuckDB,
was flipped in turn: none of 15,176 loads hung or crashed. Of the 9,624 in a footer, 10 gave other values without an error. All 10 were in the type of a
decimal column, and a footer has no checksum.

**Test.** `CorruptParquetTest`.
