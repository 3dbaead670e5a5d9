# A download left no memory for its own names

**Found by** an independent test of reports, run by a model.

**Symptom.** On an idle node with a 512 MiB heap, every Parquet or XLSX download with 3,000 names got `query_overloaded`.

**Cause.** A response that exceeded the memory for responses reserved all of it. Its names have a reservation of their own.

**Fix.** A reservation takes at most seven eighths. The names of one response need at most the last eighth.

**Cost.** Other responses can use that eighth beside such a response.

**Test.** `LargeResponseTest.responseThatExceedsTheBudgetLeavesMemoryForItsNames`.
