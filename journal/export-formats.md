# Exports for programs and for spreadsheets

## Problem

One CSV served both. It put an apostrophe before `-1` and `@x` to stop formulas, so a program's joins missed those keys, while a spreadsheet still
rounded 19-digit ids and turned `1E5` into a number. Parquet had UTC instants, so pandas put Tokyo's December in month 11. A saved partial CSV looked complete.

## Decisions

- No CSV escaping is right for both readers. CSV is now exact, and spreadsheets get XLSX, whose cells have types. fastexcel streams it without
  temporary files, which Apache POI's streaming writer needs. Strings are inline, since a shared string table grows with the report.
- Parquet's own types have no zone. Local timestamps would be right in every reader, but merge a repeated hour and change the meaning of 0.1.0's column.
  The `pandas` metadata key helps only pandas. The Arrow schema keeps the instants and gives the zone to all Arrow readers.
- Refusing a partial CSV over HTTP would break clients that read the status header, as documented. A comment line breaks most parsers. A last
  column, present only when the answer is partial, survives saving and leaves the other columns where they were.
