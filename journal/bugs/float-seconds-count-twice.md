# Floating-point seconds counted twice

Found by an independent test of the clients, run by a model.

**Symptom.** One pandas data frame, loaded as Parquet and as JSON, gave 1,496 events for 1,000.

**Cause.** Times are truncated to milliseconds. A Parquet double was read in its shortest form, `1799419501.123`, but pandas prints the
same double in JSON as `1799419501.1229999065`, which became `.122`. The time is part of the identity.

| Option | Result |
|---|---|
| Round all times | Half of all times with microseconds get a new identity, so a reload of a file from 0.2.0 counts them twice. |
| Read the text as a double | `.1229999065` becomes `.123`, but 0.2.0 has stored it as `.122`: the same fault, for exactly these files. |
| Reject every text whose double is that of the next millisecond | It also rejects about 1 in 8,000 true nanosecond readings, by calculation. |
| Reject it only if it has that double's digits, or more than a clock has | Chosen |

**Fix.** `EpochSeconds` rejects such a value with `ambiguous_time`, and names both readings. Every accepted value keeps the identity
that it had.

INT96 times had a similar fault: `--time-zone` was ignored for them, although pandas writes local times so. Spark writes UTC in the same
type, and 0.2.0 stored both as UTC, so they are now rejected if the stated zone has another offset.

**Cost.** About half of the rows of such a JSON file are rejected until it is written with three decimals or milliseconds. By calculation, about
one in a million times with true nanoseconds is rejected too, and 1 in 20,000 with seven decimals. A program that itself converts the
double to a timestamp of `.122999907` has changed the time, which is not detected.

**Tests.** `FloatSecondsTest`, and `ParquetValuesTest` for INT96.
