# Expiry of raw rows dropped the adjustments of a period

**Found by** an independent test of billing, run by a model. January ended at 23:59:59. After `--raw-before 2026-02-01`, February's
backfills left `/v1/unbilled` and were never billed: 300 of 75,300 micros.

## Cause

Before the raw floor only whole quarter hours can be counted, so the chain dropped every period with a bound inside one. The guard
ran only for `--rollups-before`. If that bound was the chain's end, no successor could be created at all.

## Fix

| Option | Outcome |
|---|---|
| Only refuse such an expiry | Not chosen. A chain whose months all end at 23:59:59 could never expire raw rows, and existing clusters would keep losing amounts. |
| Store the sums of the cut quarter hour in each statement | Not built. Existing statements lack them, and they can change before the expiry. |
| Count a period together with its predecessors, back to a readable bound | Chosen. The predecessors lie before the raw floor and cannot change, so the difference is exact. |

Every expiry now compares the ranges that can be counted before and after it. It is refused while an affected period has unbilled amounts,
or if a period that can still change, or the chain's next one, would have no readable bound. A chain that is already in that state continues with
`accept_expired`, which gives up less than a quarter hour.

## Not covered

If release 0.2.0 has expired both the start of a billed period and every earlier readable bound, that period's later changes cannot be computed.

## Tests

`DeletionAssessmentTest`; `BillingModelTest`.
