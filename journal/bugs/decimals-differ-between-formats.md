# Decimals differed between Parquet, CSV and JSON

Found by an independent test of the clients, run by a model.

**Symptom.** Parquet stored the decimal `os` 17.10 as `17.1`, and rejected decimal seconds that end in `.000`. CSV rejected the costs `1340.000` and
`0.000`. JSON accepted the numbers `1e17` and `101.00` as `event_id`.

**Cause.** Parquet removed a decimal's trailing zeros for every field. CSV took any three zeros for a possible digit group. The check for ids that
became floating point knew only the spellings of CSV, where `1e17` can be a hexadecimal id.

**Fix.** Strings and seconds keep a decimal's scale. Three zeros are a fraction unless the value can be read as grouped digits, as `1.000` can. A
JSON or Parquet number in a string field has its own `ValueForm`, for which any exponent or fraction of zeros is rejected.

Keeping the scale is wrong for ids. 0.2.0 stored the decimal `event_id` 101.50 as `101.5`, so `101.50` would count again on a reload. And a database's
`NUMBER` column often arrives as `101.0000000000`, which 0.2.0 stored as `101`. Both are rejected.

**Cost.** Such columns must be exported as integers or strings.

**Tests.** `ParquetValuesTest`, `ValueRulesTest` and `CsvInputTest`. Names with a period are in
[the entry on shifted columns](parquet-struct-shifts-columns.md).
