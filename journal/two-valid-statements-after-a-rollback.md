# A period had two valid statements after a rollback to 0.1.0

**Found by** an independent test of the rollback, run by a model.

**Symptom.** Release 0.1.0 answered a repeated request for a downgraded statement with a new id, and both stayed valid after the next upgrade.
It also listed one of its own statements beside the later replacement, without a warning.

**Cause.** That release identifies a statement by its digest, but a downgraded copy keeps the original's id. It has no replacements.

**Fix.** The index marks a statement whose id is a copy's digest as replaced by the original, or the reverse if only the duplicate was continued.

**Open.** Release 0.1.0 still lists a replaced statement until the next upgrade; `backup downgrade-statements` names it and exits with 1.
Deleting the document was not tried, because a reclaim could then remove the last copy of an issued statement.

**Cost.** One pass over the version 1 documents for each index.

**Tests.** In `FirstReleaseRollbackTest`: `upgradeCancelsTheDuplicateOfADowngradedStatement` and `downgradeNamesAReplacedStatementOfVersion1`.
`downgradeHidesAReplacedStatementOfVersion1` and `repeatedRequestAfterARollbackLeavesOneStatement` are expected to fail.
