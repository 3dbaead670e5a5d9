# The expiry of an original let its known copy be billed

**Found by** an independent test of billing, run by a model. A statement got `repeated_events` for a copy in February. An expiry of January, which had only the original, succeeded, and the statement then billed the copy.

**Cause.** The expiry searched for copies only in the expiring days.

**Fix.** It also searches the closed days among the next 100, and refuses for each unbilled copy that the retained events alone would not reveal.

| Option | Outcome |
|---|---|
| Refuse for every copy in those days | Not chosen. A copy whose original is retained would stop the expiry for no reason. |
| Search from the expiring originals | Not chosen. An hour's stored result predates the copies that arrive later in other hours. |
| Search the open days too | [Added later](copies-outside-the-search.md), without stored results. |

**Cost.** An expiry searches up to 100 more days, unless a statement or a scheduled run has done so. The command waits up to 5 minutes for that search, whose time is not measured. A rolling floor steps back a day at a time until it keeps the original.

**Not covered.** A copy that arrives after its original has expired.

**Test.** `RepeatGateTest.originalOfAnUnbilledCopyCannotExpire`.
