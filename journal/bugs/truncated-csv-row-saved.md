# A truncated last CSV row was saved

The documents admitted it, and a review of them by a model reproduced it.

**Symptom.** A file that was cut inside its last number loaded with a warning and exit code 0: a cost of 25 for 250,000. The whole file then
lost to that copy.

**Cause.** CSV may end without a line break, so the row was accepted.

**Fix.** `LastRowCheck` rejects such a row with `unterminated_row` unless no longer cell could have another value. The other rows are saved.
`--assume-complete` accepts the row, for files that cannot be edited. An HTTP body has a length, so it is not checked.
Nor was a compressed file, [wrongly](truncated-csv-in-compressed-file.md).

Two rules that looked safe are not. A closing quote does not prove a string whole, because `"a"` is the start of `"a""b"`. Nor does an offset
`+05` prove a time whole, because it is the start of `+05:30`.

**Cost.** A valid file that ends in a string or an unquoted number, without a line break, now needs the option. A cut exactly between rows
cannot be detected, and saves nothing wrong.

**Test.** `TruncatedCsvTest` cuts 18 kinds of last row at every byte, with each line ending.
