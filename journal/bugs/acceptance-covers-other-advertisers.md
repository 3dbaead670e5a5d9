# One advertiser's acceptance let another's copy expire

**Found by** an independent test of billing, run by a model. Advertiser 2 had a statement with `accept_repeats`. An expiry then deleted the raw rows of advertiser 1's unbilled copy, and the next statement billed 10,000 for 5,000.

**Cause.** The expiry asks every chain whether it has accepted a copy. A period of one advertiser's chain returned its default range for any advertiser.

**Fix.** A chain accepts only copies of the advertisers that it covers. For an expiry, the ranges that it leaves to another chain do not count either; that part was found by reading, and has no test.

**Cost.** None.

**Test.** `RepeatGateTest.acceptanceOfOneAdvertiserDoesNotLetTheCopyOfAnotherExpire`.
