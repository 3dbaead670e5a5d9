# A continuous audit, and statements without a run

## Problem

Statements must continue within 30 s of a zone's loss. They paused for 30.5 s at 375,000 events/s when a site was cut off with a zone, and for 64 s at the peak. The logs of the former show where the time went:
8 s to detect the failures, 17 s in a reconciliation run whose lookups took 12 s, and 5 s for the queries of about 25 periods, one after another. [Earlier changes](statements-without-a-zone.md) had left these waits.

## Changes

| Wait | Change | Its own effect |
|---|---|---|
| A sum covered all sites, so a cut-off site forced lookups of the others | A fold adds up the terms of its incoming rows by site group. A group's sum is the store's growth less the other groups' terms. | No lookup while a site is cut off |
| The sums of all events since the last run, up to an hour's | The first shard's replicas audit every 5 s. A statement audits the rest itself, by sums, without a run. | 5 to 10 s of events to sum. A lost sum costs lookups of as many. |
| A run after every change of a period | Under 3 million unverified rows are recounted on the statement's snapshots, and recorded afterwards in the background. | No run, and no 503 and retry |
| A replica on a new disk stayed unverified until the next outage needed it | It verifies the closed times after each repair, and a statement's times once one has omitted it. | No run at the next outage |
| One query, peer comparison or shard's lookups after another | 8 periods at once; all comparisons and shards at once | 0.2 s a period before; 0.3 to 3.7 s for 10 to 26 periods at the peak |
| A purge voided every sum while it rewrote files | The ledger leaves out a day that a purge has shrunk. | Lookups only if that day is also flushed in the interval |
| Load shedding refused one of a statement's queries | Billing queries are not refused for load. | See below |

The simulator has no costs, so `BackgroundReconciliationTest` and `FoldSumTest` check these effects as the absence of requests. The changes were not timed one by one.

**Why the sums stay sound.** What a fold attributes to a group is only subtracted from the other groups' sums. A row that never reaches the store changes its own group's sum, and one that the store loses changes all of them.

## Measured

The longest time without a statement in `bin/simulate --zones`, seeds 0 to 47, in simulated seconds:

| Failure | Before | After |
|---|---|---|
| A zone is destroyed, paused or cut off | 6.8 to 17.4 | 4.5 to 12.7 |
| A zone is cut off with a site | 10.4 to 28.0 | 8.9 to 17.1 |

The first history check at the peak, with 16 shards, had all of these changes but the last, and lacked the background recording. Five outages had a statement at least every 22 s. No sum differed. Statements took 5 to 20 s, of which the
audit of their last seconds was 1.2 to 9 s. It has about five round trips to the farthest site, and a dozen between the zones.

**The sixth outage had no statement.** A split's children were saturated, and admission refused reports. A statement needs each of its 17 or more queries, so all its attempts got 429. The simulator could not show that.

## What failed

Recounts became the usual path, which exposed three races in it. Each could bill a wrong amount, and each existed before for a period that kept changing.

| Defect | Found by | Fix |
|---|---|---|
| A replica that had skipped all new rows of a period had no changed hour, so its repair went unnoticed, and it was compared with no peer | `SumAuditTest`: 16 of 40 clicks | All hours of the peers are compared, and every replica's repair token. The gate also compares the replicas' digests. |
| The token changed only after the repair was recorded in the metadata log. A statement read before the fold, and compared after it. | `ContinuousAuditTest` on a loaded machine | `RepairToken` differs on each read during a fold. |
| Open voids were listed only before the queries | `--billing`, seed 16 | They are listed again afterwards. |

Two more cost only lookups. A slow archive makes a store fold a batch's recent rows early, which then counted twice; declared fields and the adoption of sealed days were the wrong guesses.
And with `log_retention=10s`, one late audit lost part of an interval, looked up the rest slowly, and so lost part of the next, without end. The background audit now leaves that to a run.

## Cost

- Sites sum the same events as before, plus the overlap of the replicas' intervals. The metadata log gains an entry every 5 s while events arrive. The CPU cost was not measured again.
- **A batch is audited once, and that is now within seconds.** The hourly audit also saw whether the recorded digests had shrunk during that hour. Flushes, merges and seals inherit or check their inputs' digests, so the recount still finds rows that
  they lose. If all replicas lose a whole file or memtable with its digests, only `--full` finds it now, as it always did after an hour.

## What remains

- A statement with over 3 million unverified rows needs a run, and waits behind a scheduled one. By the recount's 155 ns a row, an hour of the peak takes a replica about 52 s. No run has measured that.
- A replica on a new disk recounts its whole history before statements can use it.
- A statement whose replica fails during its reads starts again. That and the 5 s for which it waits for a site are most of the longest pauses.
- A returning replica's sum spans its absence, and the sites sum up to eight times the unaudited events for it. That is the likely cause of the audits of 9 s.
