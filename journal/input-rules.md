# Reading files as their writers save them

## Problem

Files with the default settings of common writers gave wrong figures with exit code 0. Partition directories were
dropped, a Delta table's deleted rows were loaded, three tab-separated rows merged at stray quotes, and the ids
`101` and `101.0` counted twice. CSV accepted values that JSON rejected.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| `101.0` in a string field | Convert it to `101`, or reject it | Reject. The text can be a real id, and 0.1.0 stored it unchanged, so a conversion would make a reload count twice. Quotes mark it as text. |
| Null markers | Every common marker, or a few | `\N` and `NULL`. `NA` is Namibia, and a cost of `NaN` is usually a failed calculation, so those need `null_text`. |
| Quoting styles | Detect them, or take an option | An option. `a\\b` is valid in two styles with different values, so the default rejects rows that show another style. |
| Table formats | Read their logs, or refuse them | Refuse. Three formats with deletion files would need three large libraries. |
| A last CSV line without a line break | Reject it, or warn | At first a warning, since it is valid CSV. That [saved truncated values](bugs/truncated-csv-row-saved.md). |
| A stray line under `application/json` | Choose the reader from the first bytes, or recover | Recover at the next line, outside arrays only. A choice from the first bytes misses later stray lines. Inside an array, one error could stand for many unread events. |
| Decimals in JSON | Inspect each number first, or retry | Retry. The first decimal of an input repeats its event in a mode that inspects numbers, so other inputs pay one branch. |
| Empty gzip members | Another library, or a loop | A loop around the JDK's reader, whose recursive call can be overridden. |
| Updated zone rules | Look up stored events, or compare versions | Compare. A lookup needs report rights and the central site. A version that the machine no longer has cannot be compared. |

## Measurements

Thread CPU time in ns per event, for 60,000 events of 346 bytes in requests of 2,000. The two parsers ran alternately on a
2-core machine under other load, whose noise exceeds any difference.

| Format | 0.1.0 | With the shared rules |
|---|---|---|
| NDJSON | 1,106; 1,232; 823 | 1,534; 839; 742 |
| CSV | 1,692; 1,324; 1,238 | 1,241; 1,407; 1,198 |

Of 17 exports of one table by pandas 3.0, Polars 1.44 and DuckDB 1.5, 16 give identical events. The other, pandas'
column-oriented JSON, gets a message that names `orient='records'`. The forms of Spark, nginx and database dumps
are tested with handwritten samples only.

A wrong guess: the first check for total rows ran only on rows that already had an error. Required fields are checked
later, so it never saw one.
