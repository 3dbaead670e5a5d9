# A replacement left times between two own chains unbilled

**Found by** `BillingModelTest` with 8,000 seeds.

**Symptom.** A statement for all advertisers billed February, between two chains of one advertiser. Its replacement left February to the first of them, whose request had ended on 1 March.
Every successor of that chain with a period conflicted with the second chain.

**Cause.** An own chain that had reached the start of a period took it, even if it could not continue.

**Fix.** It does not if another own statement bills its requested end.

**Cost.** None.

**Test.** `ChainOwnershipTest.replacementKeepsTheTimesBetweenTwoOwnChains`.
