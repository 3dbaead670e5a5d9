# A dump with mixed line endings counted twice

Found by an independent test of the clients, run by a model, before the release of the fix of [MySQL's escapes](mysql-escapes-misread.md).

**Symptom.** With an LF header above CRLF rows, `--quoting dump` stored the id `e0<CR>` with exit code 0. A file that 0.2.0 had loaded gave 2,000 events
for 1,000. LF rows after 32 KiB of CRLF rows became one rejection.

**Cause.** One line with LF, even the header, made every CR text. That was a guess between two readings.

| Option | Result |
|---|---|
| End a row at every line break, as 0.2.0 did | MySQL's `top<CR>` is stored as `top` again. |
| Follow the majority of rows | Still a guess that changes identities |
| Reject every row with another line break | Refuses rows that have one reading, such as those that end with a number. |
| Reject a row only if a stored string depends on the reading | Chosen |

**Fix.** `DumpLineEndings` ignores the endings of title and header, and ends a row at any line break that a whole row follows. An unescaped break in
`event_id`, or at a row's edge in a string, gives `ambiguous_line_ending` until the new option `line_ending` is stated. An escaped line ending, which
only MySQL writes and 0.2.0 misread, shows that a break at the edge is text. That never applies to `event_id`, nor to consecutive rows.

**Cost.** Some valid MySQL files need `--line-ending`. Speed was not measured again.

**Appended rows.** At first only the previous row was consulted, so the first of several CRLF rows after a MySQL dump kept its CR while the others were rejected.
The next row now counts too. One such row alone cannot be told apart: the file has the bytes that MySQL writes for a value that ends with CR, and is read so.

**Tests.** `DumpLineEndingTest`. Two cases of `DumpQuotingTest` now state the ending, since their input has two readings.
