# Corrections hid re-stamped copies from statements

**Found by** an independent test of billing, run by a model.

**Symptom.** A statement billed a conversion twice if its copy arrived in a billed month in which another conversion was voided, or if the copy was repriced.

**Causes.** An earlier period was searched only if a net count had grown, and a void cancels a copy in the counts, or with equal prices in every sum.
And a corrected event counted as the original, because a correction has a new time of saving. That made the billed event the copy, in a period that was not searched.

**Fix.** Events are ordered by the earliest time of saving among their bodies. All periods of the chain are searched. The net count had been the means to skip copies that an earlier
statement had accepted, so that needed a record: a statement that passes the check gets a `repeat-check` document. In a chain where all have one, every copy is refused,
whatever the clocks say. A statement without one accepted repeats, or is from an older release. It excuses the copies that were saved before it, unless their period has grown.

| Option | Outcome |
|---|---|
| Search the periods with any adjustment | Not built. Equal prices leave none. |
| Compare times of saving for all chains | Not built. A slow site clock or a cut-off site would hide copies. |
| Store the accepted copies | Not built. A sender with a constant id has one for each event. |

**Cost.** One small document for each statement. Each statement reads again the days in which accepted copies lie, unless the catalog has `accept_repeats`. The stored result of an hour
now forgets an advertiser whose pairs have been voided, so resolved days are not read again. `void-repeats` now voids a repriced copy, and no longer its original.

**Limit.** After a statement that accepted repeats, a copy that was saved before it but not billed by it, as at a cut-off site, is missed if a void also cancels it in the counts.

**Test.** `RepeatGateTest`.
