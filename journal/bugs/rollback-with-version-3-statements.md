# After a rollback, 0.2.0 could not read statements of format version 3

**Found by** reading, by the author of that format.

**Symptom.** A statement with `overlap_totals` or `unadjusted_periods` got `unsupported_format` after the documented rollback.

**Cause.** Release 0.2.0 restores every `statement-content` document, and refuses later versions and unknown fields.

**Fix.** Such a statement is stored as `statement-original`, and `statement-content` gets a version 2 copy under the same id. Release 0.2.0 does not compare a document's name with its digest.
Later releases do, and read the original if they differ.

Storing only the two fields separately was rejected: the id would not cover them, so a repeated request could change a statement. A conversion during the rollback would be a step that an operator can miss.

**Cost.** Such a statement is stored twice. Each read of a statement computes one more SHA-256.

**Test.** `SecondReleaseTest.statementOfVersion3HasACopyOfVersion2`.
