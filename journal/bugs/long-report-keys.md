# An asynchronous report with long keys always failed

**Found by** an independent test of reports, run by a model.

**Symptom.** 900,000 groups with URLs of 700 bytes failed with `query_memory_exceeded`, whose detail advised an asynchronous report.

**Cause.** A round had a fixed number of rows, whatever their size. So did the block that the final merge holds of each sorted run.

**Fix.** The first round assumes that every text key has the maximum length. Its rows are a uniform sample by hash, and size the later rounds.
Blocks of runs are limited in bytes. Retrying with smaller rounds after a failure was rejected: a round that just fits is copied several times.

**Cost.** One more, smaller round, and a report by text keys is pruned like a query only up to a lower `limit`.

**Test.** `LongKeyReportTest`.
