# XLSX changed a string with `_x` and four digits before an escaped character

**Found by** an independent test of the clients, run by a model.

**Cause.** In `banner_x1080 `, the escape of the last space supplied the underscore that made `_x1080_` an escape sequence.

**Fix.** The first underscore is also escaped if the character after the digits will be.

**Test.** `XlsxRowWriterTest`.
