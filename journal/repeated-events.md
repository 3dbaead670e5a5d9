# Repeated and late events

## Problem

A conversion that was sent twice, 1 ms apart, was billed twice. The time is part of the identity, so the copies lie on different shards,
and possibly in different periods. The existing listing of repeated ids sends every id's hash to one node: 6.5 s for a page among 4.8M events.

## Finding the copies

None of the figures at production volume is measured. They are estimates for 40 billion events a day on 16 shards, 0.03% of them conversions.

| Option | Outcome |
|---|---|
| Route by id without the time | Not built. It changes the placement of all stored data. |
| Join all ids of the period | Not built: 10 TB of hashes a month. |
| Join only the candidates, for each statement | Not built: 1.2 billion whole-second events and 360M conversions a month, for each of 3,000 statements. |
| Join the candidates of each hour once, and store which advertisers had pairs | Chosen. |

The result is keyed by the hour's digest summed over the shards, so it survives splits and repairs, and a late event or a void renews it.
It holds advertisers and not events, so a sender with a constant id cannot make it large. A pair is found when the hour of the later-saved
event is searched, and that event is the copy. So a statement needs only its own hours, and never the open ones, which always change.

Candidates are found from the type and time columns alone. Their partners' times are unknown, so one replica per shard hashes every id of the
advertisers that have candidates, once. That scan is the main cost. A sender that stamps whole seconds makes all of its events candidates; memory stays
bounded, but all of its hashes then cross the network.

Conversions must also be compared with other days. Slicing them by time would read the other days' conversions once for each of about 30 slices a day.
They are sliced by id hash instead, against files bucketed by that hash, so that a day's search reads them once. The window of 100 days keeps that
read from growing with retention.

## Late events after a void

| Option | Outcome |
|---|---|
| Refuse an open range | Not built. Fraud would stay in reports for two days, and existing scripts would fail. |
| Replicas void matching events as they fold them | Not built. The void rows would be in no site log, and replicas would differ while a rule spreads. |
| Central nodes send the corrections | Not built at first, because they would need write access to the sites. [Added later](bugs/late-events-after-void.md). |
| Record the selection, and refuse statements that would bill a match | Chosen. Invoices are right, but alone it leaves a late event in reports until `void-late` runs. |
