# Streaming readers saw no rows of an XLSX download

Found by an independent test of the clients, run by a model.

**Symptom.** openpyxl with `read_only=True` returned only the first header cell.

**Cause.** fastexcel 0.20.2 writes `<dimension ref="A1"/>` in every sheet. Spreadsheets ignore it, but that reader trusts it.

**Fix.** `UnsizedWorkbook` omits the element, which is optional. The true size is not known when a streamed sheet starts.

**Rejected.** Rewriting the ZIP stream needs a parser and a second compression.

**Cost.** The class overrides package-private methods of fastexcel, so a new version of the library can break it. Readers must count the rows themselves.

**Test.** `XlsxRowWriterTest.sheetsDeclareNoDimension`.
