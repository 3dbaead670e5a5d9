# An advertiser without a catalog entry was silently billed in UTC

**Found by** reading; the manual admitted it.

**Cause.** UTC is the documented default. Only the advertiser's absence from `bounds` showed that it had applied.

**Change.** `statement create` names those advertisers on standard error. The default stays: no node knows a better zone, and a refusal would stop programs that rely on it.
A later entry bills no event twice and skips none, and the statement can be replaced.

Without an entry, the requests for an advertiser in Tokyo and for one in UTC are identical, and a statement never changes. So no statement is right for both.

| Failed attempt | Result |
|---|---|
| Refuse a statement without `time_zone` if a row's advertiser has no entry | Three of the four cases of `StatementTest`, all valid requests, got 409. One event of an unknown advertiser would block the statement for all. |
| Start the first period after the entry at the month's start in its zone | East of UTC, that overlaps the previous statement, so the chain's next statement got `statement_conflict`. Refunding the overlap was not built: it would leave the first invoice as it is, and release 0.2.0 would recount the stored bounds and bill it again. |

**Cost.** With `--format csv`, the command reads the statement a second time.

**Test.** `CorrectionIT.statementNamesAdvertisersThatItBillsWithoutACatalogEntry`. `CatalogTermsTest.advertiserWithALateEntryIsBilledInItsOwnMonths` is expected to fail.
