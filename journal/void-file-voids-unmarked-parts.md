# `void-file` voided whole parts of a data set

**Found by** an independent test of the clients, run by a model.

**Symptom.** Three of 100 rows of a partitioned Parquet table were marked `void`, and the others were null. The command voided 78, and exited with 0.

**Cause.** A file without a value in `void` counted as a plain list, and each part was judged alone.

**Fix.** The presence of the field decides. Spark omits nulls from JSON, so a JSON file without the field is refused beside files with it. So is an input whose `void` is always empty, which 0.2.0 documented as a plain list.

**Test.** `VoidListTest`.
