# Undoing a takeover from a lagging copy hid statements

**Found by** an independent test of the operator's tools, run by a model. It took over with `--set backup_url=COPY`, where the copy lacked the
last statement, requested a statement from the new nodes, and returned to the original disks. They had that statement, but did not list it.

**Cause.** The ledger took an entry that a later lineage lacked for unconfirmed, which holds only if both use one location. The new nodes' vote on the
preceding entry cut it off, and a new statement with its sequence number overwrote it.

**Fix.** A node keeps a ledger entry that a later lineage overwrites as a document of the kind `displaced-ledger`. Before the statements are listed, those
entries and the cut-off ones are appended again, if they pass the overlap check of a new statement. That includes unconfirmed ones, whose error
`backup_unavailable` said that they exist. A takeover also [copies what the replaced location has](statements-after-a-change-of-backup-url.md), so the histories
diverge only if it cannot read that.

Merging at each read, without an append, was rejected: a later replacement would change the check's result.

A statement that fails the check is [listed as replaced](undone-takeover-bills-twice.md).

**Cost.** Each listing of statements has two more rounds of requests to the central nodes.

**Test.** `DocumentRecoveryTest.undoneTakeoverKeepsStatementsThatItsStorageLacked`.
