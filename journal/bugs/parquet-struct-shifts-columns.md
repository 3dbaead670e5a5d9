# An ignored Parquet struct shifted the columns

Found by an independent test of the clients, run by a model.

**Symptom.** A null struct `attribution{revenue_micros}` preceded the column `revenue_micros`, and was ignored. `load` exited with 0
and stored each creative id as the cost: 987,654,000 micros for 1,200,000. If the struct had values, or a column's name had a
period, a valid file was refused as corrupt.

**Cause.** The reader selected columns by name, and read them by position. Hardwood 1.0 gives a name to the first leaf that has it, at
any depth, and splits a name at periods.

| Option | Result |
|---|---|
| Hardwood's readers by column index | They turn the index into a name again. |
| Read all columns | It decodes ignored columns, and fails on a codec that only they use. Not built. |
| parquet-java | Without Hadoop it lacks gzip, and every value would have another decoder than in 0.2.0. Not built. |
| Give Hardwood another footer | Chosen |

**Fix.** `ParquetFooter` reads the footer with the format's own Thrift classes, finds each column's chunk by its position in the schema,
and checks the chunk's path and type. Hardwood gets a view of the file whose footer has only those columns, under unique names. The
numbers of columns and rows that it returns are checked. A null now counts as naming its field, so two columns of one field are
`duplicate_field`, as in CSV.

**Cost.** The page headers are read twice. Reading and printing a million rows took 3.8 to 5.1 s, and 4.3 to 4.7 s before, in three alternating
runs on a busy machine.

**Test.** `ParquetColumnsTest` puts nested, repeated, dotted and equally named columns in every position, and compares with CSV.
