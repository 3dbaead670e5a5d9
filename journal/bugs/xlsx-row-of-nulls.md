# XLSX omitted a row of nulls

**Found by** an independent test of reports, run by a model.

**Symptom.** A workbook whose only column was a null ratio had no data row.

**Cause.** A null has no cell, and the library omits a row without cells.

**Fix.** Such a row gets an empty text in its first cell.

**Test.** `XlsxRowWriterTest.rowOfOnlyNullsIsWritten`.
