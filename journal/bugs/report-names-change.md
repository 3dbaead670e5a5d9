# A catalog upload changed the pages of a finished report

**Found by** reading; the manual admitted it.

**Cause.** Each page and download took `names` from the answering node's current catalog.

**Fix.** A run copies the names of its rows' ids into a second file before it succeeds. The answering node reads its blocks, and skips those of other advertisers by an index in the run's summary.
A run of 0.2.0 has no index, and keeps using the catalog.

**Alternative.** Names in the blocks of rows would repeat long names in every row, and nodes of 0.2.0 could not read them.

**Cost.** The names count toward `max_report_storage`, and travel between nodes with each page.

**Tests.** `LargeResponseTest.pageKeepsItsNamesAfterAnUpload` and `everyNodeServesAllNamesOfARun`.
