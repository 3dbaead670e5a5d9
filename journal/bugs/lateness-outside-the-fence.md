# Other changes of `max_lateness` changed closed periods

**Found by** reading the [fix for a lowered value](lowered-max-lateness.md).

**Symptoms.** After `take-over --set max_lateness=24h`, a `require_closed` report omitted events that a cut-off site held. After a raise, sites accepted live events from before an earlier `closed_before`.

**Cause.** Only `topology set` recorded the previous value; `take-over`, `init --drill-of` and `local up` did not. A second lowering forgot the first value, which a restored watermark still needs. Nothing recorded a raise.

**Fix.** All commands call `LatenessSettings.recordChange`, which keeps the highest previous value. It also records the time of the change and the lateness that closed periods then.
After a raise, a site's earliest accepted event time stays constant until the new value reaches it.

**Cost.** A raise admits no backlog that was already too late; that needs a backfill token. A value that those three commands lower closes periods only after the next `topology set`.
A second lowering closes periods by the highest value until 10 minutes after every site has it.

**Slow clocks.** `local up` took the time of a raise from its machine, so a slow clock reopened the difference. It now also reads the site nodes' stored watermark bounds, unless they [close the current time](all-clocks-set-back.md).
`init --drill-of` uses its machine's clock, but a drill has no site nodes that could accept an event. The other commands [ask the sites](raise-under-wrong-clocks.md).

**Tests.** `LatenessFenceTest`, `LatenessChangeTest`.
