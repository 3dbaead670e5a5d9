# A restore expired days in the advertiser's present zone

**Found by** an independent test of the operator's tools, run by a model. Days expired in Tokyo time, the catalog changed to New York, and one of two shards was restored from an earlier backup. Daily reports by country then got `data_expired` in both zones.

**Cause.** Each replica read the zone from the catalog whenever it came to expire the day.

**Fix.** An upload that changes a zone first stores the former one with the present raw floor (`FormerZones`), and replicas use that for earlier days. The document is copied
like the catalog. A backup after each expiry was rejected: it helps neither a replica that was down, nor a restore of an older backup.

**Cost.** One small document for each advertiser whose zone changes after an expiry. Changes before release 0.3.0 are not recorded.

**Test.** `ChangeRecoveryTest.restoredDayExpiresInTheZoneThatItHadAtItsExpiry`.
