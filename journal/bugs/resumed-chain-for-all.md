# The resumption of the chain for all lost a month, and took over live chains

**Found by** an independent test of billing, run by a model, after the chain for all had been made to resume an advertiser whose own chain has ended.

| Symptom | Cause | Fix |
|---|---|---|
| An own statement was replaced by one with a later start. Its first month was never billed, and a purge deleted it. | The chain for all had passed that month, and only the times after a chain's end count as unbilled. | Such a replacement gets `statement_conflict`. No chain could bill the month afterwards. |
| After a change to a western zone, the chain for all billed every later month of an advertiser with a live own chain. | The own chain's end was 5 hours before the requested start, so it counted as ended. | A chain has ended only 26 hours before the start, the largest difference of two zones. |

**Cost.** With daily statements, an ended own chain keeps one more day, which `/v1/unbilled` lists.

**Tests.** `ChainOwnershipTest.replacementCannotGiveUpTimesThatTheChainForAllHasSkipped` and `ownChainKeepsItsAdvertiserIfTheChainForAllMovesToAnotherZone`.
