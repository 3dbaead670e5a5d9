# A report added yen to amounts without a currency

**Found by** reading; the manual admitted it.

**Cause.** The check compared only the catalog's currencies, so an advertiser without one conflicted with none.

**Fix.** If a sum may cover such an advertiser and one with a currency, the coordinator totals the amounts of the first kind on the report's own snapshots, and if there are any, those of the second.
If both have some, the report gets `mixed_currencies`.

**Alternative.** Deciding from the request alone would refuse every total of all advertisers, even with a complete catalog in one currency.

**Cost.** One more scan for those reports, which was not measured. A scheduled total fails once an advertiser without a currency has amounts.

**Test.** `UnknownCurrencyTest`.

See also [a change of currency](currency-change-relabels-amounts.md) and [an advertiser without an entry](advertiser-without-an-entry.md).
