# A split accepted the backups of a cancelled split

**Found by** an independent test of the operator's tools, run by a model. After `cancel-split`, an expiry, a second split and a restore of its second child, a `complete` report had 4,016 impressions instead of 3,000.

**Cause.** The new children got the ids and ranges of the cancelled ones, so the old backups counted as theirs, and the split ended without new ones. The old backup had
half of the expired days' raw rows. The restored shard rolled them up, although the first child had inherited all rollups of those days.

**Fix.** `cancel-split` records the children in the setting `cancelled_shards`, and a split takes higher ids. `backup reclaim` deletes their backups.

**Cost.** Shard ids have gaps. Splits that were cancelled before release 0.3.0 are not recorded, so run `backup create` after the split that follows one.

**Test.** `ChangeRecoveryTest.splitDoesNotAcceptTheBackupsOfACancelledSplit`.
