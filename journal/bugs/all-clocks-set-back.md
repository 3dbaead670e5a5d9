# Setting all clocks back reopened a closed period

**Found by** a review of the changes to tests.

**Symptom.** With all clocks an hour slow, a site accepted live events from before an earlier answer's `closed_before`.

**Cause.** The site took the step for the correction of fast clocks, and lowered its [watermark bound](slow-site-clock-changes-closed-period.md).

**Fix.** The bound falls only if it would refuse current events. That alone would answer 503 to every request with one late event, for as long as the error was.
So an event that is too late for a bound that stays gets `event_too_late`, and the rest of its request is saved.

**Cost.** After the correction of clocks that were all 24 h fast, events over 24 h late need a backfill token. The limit returns to 48 h within a day.

**Open.** All clocks go back by over `max_lateness` plus 15 minutes. Every node then has the inputs of a correction of fast clocks, and the present time is inside a closed period.
Admitting current events after that correction and keeping the period closed contradict each other. The site admits them.

**Tests.** `CentralTimeTest.slowClocksOnAllNodesChangeNoClosedPeriod`, `ClosedPeriodTest`, `EventRulesTest`. `clocksThatAreAllSlowByOverMaxLatenessChangeNoClosedPeriod` is expected to fail.
