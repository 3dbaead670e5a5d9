# After a restore, a replacement dropped what the replaced statement had billed

**Found by** an independent test of the operator's tools, run by a model. A statement billed 700 events. After a restore with a site cut off, its replacement billed 100.

**Cause.** A statement [waited](statement-refunds-after-restore.md) only for what its predecessor had read. A replacement's predecessor is the statement before the replaced one.

**Fix.** It waits for the union of both read positions.

**Cost.** A replacement gets 503 until the site is reconnected or declared lost. A replaced statement of 0.2.0 or earlier has no position, and so no protection.

**Test.** `ChangeRecoveryTest.statementWaitsForWhatItsPredecessorBilledFromACutOffSite`.
