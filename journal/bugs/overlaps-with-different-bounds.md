# Stored chains with different bounds billed a change twice

**Found by** reading; the manual admitted it.

**Symptom.** Release 0.2.0 had billed January for all advertisers, and 15 January to 15 February for one. Both chains then billed a backfill of 20 January.

**Cause.** A statement could leave only its whole period to the other chain. Its stored sums do not tell how much of them lies in the overlap.

**Fix.** The store keeps every body with its time of saving, so the overlap can be recounted as it was at a chain's last statement of the old release. The chain that
was counted first subtracts what has changed there since. Its successor stores those sums, because times of saving expire with the raw rows. Until then,
an expiry of a changed overlap is refused.

Dividing the change by the stored sums alone cannot work: one event in the overlap changes both periods just as two events on either side of it do.

**Cost.** The first successor reads the advertiser's raw rows in the overlap, on one thread of each shard; the time is not measured. A statement with such sums has format version 3, and a [copy for 0.2.0](rollback-with-version-3-statements.md).

**Not covered.** A change counts as billed by the old statement if it has no time of saving (feature level 1), if an earlier release or `--discard-unbilled` has expired its raw row, or if it
was saved before that statement but reached the store after it. Nothing stored tells it from an event that the statement read. Once a bound of the overlap inside a quarter hour has expired, its further changes are adjusted by both chains.
`ChainOwnershipTest.adjustsOnceAfterAnEarlierReleaseHasExpiredTheOverlap` is expected to fail.

No rule is exact there. Take the statements above, and equal events of one campaign on 10 and 20 January. One was saved before both statements, and the other between them.
In both orders each statement bills one event, and the rollups are equal. If 20 January was saved last, nothing is due; otherwise the event of 10 January is due.

**Tests.** `ChainOwnershipTest`; `BillingModelTest.adjustsStoredChainsWithDifferentBoundsOnce`; `SavedTotalsTest`.
