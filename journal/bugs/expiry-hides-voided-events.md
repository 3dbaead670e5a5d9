# After an expiry, statements billed the events of an open void

**Found by** an independent test of billing, run by a model.

**Symptom.** An open void selected late events of January and February, and `retention expire --raw-before` then passed the first. January billed 5,100 micros
instead of 100. `void-late` failed with `data_expired`, so February stayed at 409 `unvoided_events`.

**Cause.** The statement skipped the expired part of a void, the expiry did not look at voids, and `void-late` read each void's whole range. A `void` of an expired range also left such a void behind.

**Fix.**

- The expiry refuses, before and after the sites start rejecting the days, while an open void selects one of their events. A rolling window stops there.
- A finished expiry removes its days from the voids. Otherwise statements could not tell a checked range from an unchecked one.
- A void that still has expired days stops their statement, unless the rollups show no match. They can for one dimension group.
- `void-late` applies the retained days, and with `--skip-expired` drops the others. That bills their events: nothing can void them any more.
- A new void cannot start in expired time.

Refusing every expiry that reaches into an open void would have been simpler, but a void with a distant end would stop retention for good.

**Cost.** One report for each open void and check.

**Tests.** `OpenVoidTest` for statements, and `CorrectionIT.expiryWaitsForOpenVoidsAndVoidLateContinuesAfterAForcedOne` for the commands.
