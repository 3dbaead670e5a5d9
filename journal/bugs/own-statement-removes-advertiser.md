# One statement for an advertiser removed it from all later statements

**Found by** an independent test of billing, run by a model. After a single statement of one advertiser for June, the statements for all advertisers omitted it from July to November. The manual says that a chain which ended before a statement's start takes no later times.

**Cause.** The own chain's end was compared with the advertiser's stored bound in the chain for all, which stayed at 1 June.

**Fix.** If that leaves nothing to bill, the end is compared with the requested start in the advertiser's zone, and the statement resumes there. August is then billed. July stays with the own chain, which had
reached its start. A start inside a quarter hour whose raw rows have expired cannot be counted, so a later statement resumes instead.

**Cost.** An own chain that falls a whole period behind the chain for all loses the later periods to it. Each amount is still billed once.

**Tests.** `ChainOwnershipTest.chainForAllBillsAnAdvertiserAgainAfterItsOwnChainHasEnded`; `BillingModelTest`.
