# A takeover misjudges the replaced backup location

**Found by** an independent test of takeovers, run by a model.

**Symptom.** Back up, copy the location, create a statement, lose the central nodes, and run `take-over --set backup_url=COPY`. If the original is an empty mount point,
the command exits with 0 without its warning, and the restore lacks the statement. If the original's copy of the statement is truncated, the command fails instead of warning.

**Cause.** `DocumentMigration.planMigration` takes an empty listing for success, and `TakeOverCommand` calls `copyDocuments` outside the handler that prints the warning.

**Fix.** A location with neither a backup nor a document is reported like an unreadable one, and stays listed for a later takeover. Each missing revision is read before the confirmation, from any copy or newest
backup at any location. One without an intact copy is named and left out. That alone would leave a gap in the ledger, which blocks all statements, so the later entries are copied as displaced ones, and the nodes append them again.

**Cost.** Missing documents are read twice. A previous location that never received an object is reported too.

**Tests.** `TakeOverCommandTest`, and the `migration` tests of `DocumentCopiesTest`.
