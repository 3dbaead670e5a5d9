# A statement with only adjustments could not be replaced

**Found by** an independent test of billing, run by a model. The request got 400 `invalid_replaces`, although the statement was the last of its chain.

**Cause.** A replacement had to overlap the replaced period, and an empty period overlaps nothing. Equal `from` and `to` also needed an explicit `previous`.

**Fix.** The check skips such a statement, whose `previous` already fixes the start. `replaces` allows equal bounds too.

**Cost.** None.

**Test.** `ChainOwnershipTest.replacesAStatementThatHasOnlyAdjustments`.
