# An advertiser without a catalog entry was silently billed in UTC

**Found by** reading; the manual admitted it.

**Cause.** UTC is the documented default. Only the advertiser's absence from `bounds` showed that it had applied.

**Change.** `statement create` names those advertisers on standard error. The default stays: no node knows a better zone, and a refusal would stop programs that rely on it.
A later entry bills no event twice and skips none, and the statement can be replaced.

**Cost.** With `--format csv`, the command reads the statement a second time.

**Test.** `CorrectionIT.statementNamesAdvertisersThatItBillsWithoutACatalogEntry`. `CatalogTermsTest.advertiserWithALateEntryIsBilledInItsOwnMonths` is expected to fail.
