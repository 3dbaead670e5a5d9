# A statement billed a copy that was voided during its request

**Found by** reading, after the [same fault with open voids](void-between-statement-queries.md).

**Symptom.** A statement billed a re-stamped copy without `accept_repeats`.

**Cause.** The search for copies ran after the queries of the amounts, on other snapshots. These could already have the copy's void.

**Fix.** The search runs first, and records the hour digests that it has examined. Each query of amounts then reads the digests of its own snapshots, and searches the hours that differ on those snapshots.
Whether a chain has accepted a copy depends on the amounts, so one accepted copy of each advertiser and period is judged again afterwards.

Searching both before and after the amounts would miss a copy that arrives and is voided in between, and a replica that lacks the void.

**Cost.** One more call to each shard for each query, and a search of the hours that change during the request. It was not measured.

**Tests.** `ChangingPeriodTest.refusesACopyThatIsVoidedAfterItsAmountWasRead` and `discardsTheAmountOfAVoidedCopyWhoseAcceptanceIsNotConfirmed`.
