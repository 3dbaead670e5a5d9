# The merge of concurrent corrections saved amounts that no command had set

**Found by** an independent test of billing, run by a model.

**Symptom.** All commands exited with 0 in both cases.

- A delayed `reprice` set only the revenue. Meanwhile the cost went from 100 to 900,000 and back. The delayed command restored 900,000.
- Two files set an event of (100, 10) to (100, 50) and to (900, 10). The result was (900, 50). `load --replace` did the same.

**Cause.** The merge applied every body of the conflicting revision to the current one, and took a field that equalled the base for unchanged. It also knew only
the fields in which a body differed from the base, not those that the command set.

**Fix.** A `Correction` has the fields that its command sets. A command whose body lost applies all of them or none, and nothing of other bodies. Only a command whose
body won, or was continued by the next revision, restores the changes that it displaced, in fields that neither it nor a later revision has set.

Stored bodies do not name the body from which they were derived. That left [a case of three commands](three-racing-corrections.md).

**Cost.** `load --replace` exits with 1 for a row whose event another command changed meanwhile, unless it only voided it. The temporary file also has the names of the fields.

**Tests.** `CorrectionTest`, and in `CorrectionIT` `delayedCorrectionDoesNotRestoreAPriceThatWasSetBack` and `correctionFailsIfAConcurrentOneChangesAFieldThatItSetsToTheStoredValue`.
