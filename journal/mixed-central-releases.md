# Central nodes of 0.2.0 and 0.3.0 together answer statements with 500 (open)

**Found by** a run on real processes, by a model. docs/upgrade.md forbids this mix. No fix has been tried, and no test shows it yet.

**Symptom.** `POST /v1/statements` gets 500 on nodes of both releases, instead of a retryable refusal. Queries, raw events and catalog uploads got 200.

**Cause.** On 0.3.0, a `NullPointerException`, probably for a field that the messages of 0.2.0 lack. No node refuses a peer of the other release.
