# A purge ignored a chain whose first statement was lost

**Found by** an independent test of billing, run by a model.

**Symptom.** After a takeover without a chain's first statement, `/v1/unbilled` was empty and a purge deleted unbilled events. Reports showed the successors' GBP amounts in the catalog's JPY.

**Cause.** Only the chain before a [lost statement](successor-of-a-corrupt-ledger-entry.md) covered the later times, and there was none. Reports read currencies only from the ledger, which lacks the successors.

**Fix.** An empty chain that ends at the successor's start covers those times. The lost statement's own start is unknown, so it is an obstacle to every deletion of its advertisers' events.
Reports also read the displaced statements that are not cancelled.

**Cost.** A rolling window deletes nothing until the statement is created again.

**Tests.** `DocumentRecoveryTest.chainWhoseFirstStatementIsLostBlocksDeletions` and `reportKeepsTheCurrencyOfALostStatementsSuccessor`.
