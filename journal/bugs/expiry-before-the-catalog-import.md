# Days could expire in an outdated time zone

**Found by** reading, during an independent test of the operator's tools, run by a model.

**Cause.** A replica on an old disk learns the raw floor from the topology, but a changed zone from its peers or, after a takeover, from `backup_url`. If the floor
came first, the day's rollups kept the previous zone for good, and reports by day in the advertiser's zone failed with `data_expired`.

**Fix.** Compaction skips the days before the raw floor until the node has copied its peers' documents and finished the import (`AdvertiserZones.isCurrent`).

**Cost.** Expired days keep their space while a node is not ready for those reasons.

**Test.** `RetentionTest.expiryWaitsUntilTheZonesAreCurrent` in the store.
