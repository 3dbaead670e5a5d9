# `void-file` voided whole parts of a data set

**Found by** an independent test of the clients, run by a model.

**Symptom.** Three of 100 rows of a partitioned Parquet table were marked `void`, and the others were null. The command voided 78, and exited with 0.

**Cause.** A file without a value in `void` counted as a plain list, and each part was judged alone.

**Fix.** The presence of the field decides. A null partition counts as the field. Writers can omit nulls, so a file without the field is refused beside files with it. The first fix did that only for JSON, and a second test voided Parquet parts through it. An input whose `void` is always empty is refused too, which 0.2.0 documented as a plain list.

**Test.** `VoidListTest`.
