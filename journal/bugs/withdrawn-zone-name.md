# A catalog entry with a withdrawn zone could not be repaired

**Found by** an independent test of zone rules, run by a model.

**Symptom.** A central node starts with a `tzdata` that has a new zone name, an upload gives an advertiser that zone, and the node restarts without those rules. Release 0.2.0 has the same fault. On nodes that have not cached the entry, reports of several advertisers then fail, and so does an upload that would correct the entry.

**Cause.** `AdvertiserEntry` validated the zone also when a stored entry was parsed, and an upload parses the entry that it overwrites.

**Fix.** Only uploads are validated. `CatalogZones` aligns rollups with UTC for the times of an unknown zone, and no longer for all times of its advertiser.
A statement that needs the zone is refused until the entry is corrected, and then continues its chain from the stored end.

**Cost.** None.

**Tests.** `CatalogTest.entryWithAWithdrawnZoneIsReadAndReplaced` and `WithdrawnZoneTest`.
