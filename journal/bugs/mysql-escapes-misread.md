# MySQL's tabs and line breaks were misread

Found by an independent test of the clients, run by a model, with files from MySQL 9.6.

**Symptom.** With `--quoting dump`, `top<LF>` and `top<TAB>` were stored as `top\`, and `top<CR>` as `top`, with exit code 0.

**Cause.** MySQL writes a backslash before the literal delimiter or line feed, and leaves a carriage return as it is. Rows and cells were split
before they were unescaped.

**Fix.** FastCSV has no escape character, so `DumpReader` finds the cells and encloses each in a reserved quote character. Replacing the
escapes by letters would have been shorter, but would have shifted the line numbers of errors. Without a stated quoting, a tab-separated cell
that ends in a backslash is rejected like any other escape.

`top<CR><LF>` is a value with a carriage return in one file, and a Windows line ending in another. A text therefore has one line ending: LF if any
whole row in its first 32,768 characters ends with LF alone. The first row alone cannot decide, because its value can end with CR.
Rows with the other ending are the subject of [dump-mixed-line-endings.md](dump-mixed-line-endings.md).

**Cost.** Reading and printing a million rows of a dump took 5.6 to 6.6 s, and 3.3 to 3.6 s before, in three alternating runs on a busy machine.
If every row in that prefix ends with CR and LF, the CR is taken for a line ending.

**Test.** `DumpQuotingTest`, whose input follows MySQL's rules for escapes. MySQL itself was not run again.
