# An automatic void blocked all statements after a rollback to 0.2.0

**Found by** a run of the documented rollback on real processes, by a model.

**Symptom.** Release 0.2.0 answered statements and the list of open voids with 503 `unsupported_format`.

**Cause.** It restores every copy under `statements/`, and an automatic void had format version 2, which no release has written.

**Fix.** Such a void has the fields of version 1, and the version 1.1. Release 0.2.0 refuses unknown fields but truncates the version, so it reads a manual void.
A second document for the flag was rejected, since the two would not change atomically.

**Cost.** None.

**Test.** `DocumentRecoveryTest.secondReleaseReadsTheCopyOfAnAutomaticVoid`.
