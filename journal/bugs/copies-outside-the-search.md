# Re-stamped copies outside the statement's search

**Found by** a review of the documented limits, run by a model. Partly fixed.

A statement compared conversions within 100 days, and other events only where one time is the other's, rounded. It needs raw rows for that.

| Copy | Outcome |
|---|---|
| Its raw rows expire before it is billed | Fixed. `retention expire` refuses while a chain has yet to bill a copy in the expiring days. This costs a search of those hours, unless a statement or a scheduled run has made it. |
| Its original expires while the copy is stored in a closed day | [Fixed](expiry-of-an-original.md). |
| The same, in an open day | Fixed. Those hours change during each search, so no result is stored. The expiry reads their conversions, and the minute after the floor, on one snapshot. |
| A click up to a minute from its original | Open. A fix was built and undone; see below. |
| It is in days that expire before the chain's first statement, or arrives after its original has expired | Open. A cluster without statements must be able to expire, and an expired original leaves no id to compare; keeping hashes of ids was not built. Keep raw rows for 100 days beyond billing. |
| A conversion over 100 days from its original, a later click, or an impression with an unrelated time | Open, and not built. It needs the join of all ids that was [estimated](../repeated-events.md) at 10 TB of hashes a month. |

A wider search could flag these cases, but not decide them. The time is part of the identity, so a retry with another time and a second event with the same id are the same input.
The search can only stop a statement and ask. `adrollup raw repeated-ids` lists the shared ids of a range, for an operator who knows the sender.

**Failed attempt.** Making every click a candidate found these copies. An independent test of billing, run by a model, then showed that a day with 1.5M ordinary clicks and a backfill of two events every 5 s
refused a statement for all of 126 s, which had taken 4 s before. A click cost about 20 µs on a saturated machine, or by extrapolation two hours for a production day.
`void-repeats` would also have voided distinct clicks that carry their impression's id. That is worse than the bug.

**Tests.** `RepeatGateTest`, which has the impression and the expired original as expected failures; `RepeatFinderTest`.
