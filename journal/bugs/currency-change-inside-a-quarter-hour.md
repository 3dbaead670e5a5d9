# A change of currency at 23:59:59 made reports fail after a raw expiry

**Found by** an independent test of billing, run by a model.

**Symptom.** Reports by currency across the change got `data_expired`, although their own bounds were whole days.

**Cause.** The planner divides the advertiser's scans at the end of its last statement in the old currency. Only raw rows can divide a quarter hour.

**Fix.** If the advertiser has no event in that quarter hour, the scans are divided at its end.

**Open.** Otherwise the report is still refused. An event backfilled just before the change and one just after it leave equal rollups and statements, but have different currencies.
Reports that exclude that quarter hour or that advertiser work.

**Cost.** Two more index lookups for each such change in a report's range.

**Tests.** `CurrencyPeriodTest.changeInsideAnEmptyQuarterHourNeedsNoRawRows`. `changeInsideAQuarterHourWithEventsNeedsNoRawRows` is expected to fail.
