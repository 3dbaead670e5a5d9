# A replacement left times that no chain could bill

**Found by** `BillingModelTest`, once it replaced statements of overlapping chains. A charge was never billed.

**Cause.** An own statement had skipped February, which a statement for all advertisers billed. The replacement of that statement left February to another own chain, which ended on 1 February.
That chain cannot continue, because February is in the first own statement's period.

**Fix.** If a statement for all advertisers would bill nothing of an advertiser, it bills from the first time in its range that an own statement has skipped.

**Cost.** None.

**Tests.** `ChainOwnershipTest.replacementKeepsTheTimesThatAnOwnStatementHasSkipped`; `BillingModelTest`.
