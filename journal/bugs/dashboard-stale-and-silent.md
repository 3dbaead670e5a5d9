# The dashboard kept stale state, and hid failures

**Found by** an independent test in a browser, run by a model (the first four), and by reading the code for more of their kinds.

| Symptom | Cause | Fix |
|---|---|---|
| After a switch by `#token=`, a running export saved the earlier advertiser's file, and an event's dialog stayed open. | The components outlived the session. | They are keyed by the token. The report is deleted with the token that submitted it. |
| A 500 for the catalog gave UTC figures without a word. | Only retryable failures had the warning. | Every failure has it, and a file's name then states the zone. |
| "Counted N rows" stayed under a green banner. | The count was never compared with the table. | An older count shows its time, and a partial one says so. Repeating it every 10 s would merge all groups each time. |
| A hanging Refresh showed nothing. | It had no state. | "Refreshing…" |
| Amounts of an advertiser whose entry had failed to load got the other advertisers' currency. | The missing entry was dropped from the list. | An unknown currency differs from every known one. |
| A file's name said `complete` despite a declared loss, or when a comparison had ended the request before the dates did. It named a whole day for one hour. | It had only the status header and the dates. | It follows the banner's rule, and has the times. |
| The chart's tooltip rounded sums above 2^53, and did not appear for the arrow keys. | It formatted the plotted double, and each render removed it. | It formats the row's string, and is shown after the render. |
| A statement did not show `overlaps`, `purged_advertisers` or `expired_before`. After a change of zone, an adjustment could show the previous day. | | They are shown, and so is the time of a period that does not start at midnight. |
| Failures of the zone rules, the list of zones and the statements' list of advertisers were not shown. | | They are. |

**Cost.** A portal that renews a token through the fragment cancels a running export.

**Test.** `staleness.spec.ts`. It does not cover the last row's two lists, or a failed refresh of the calendar.
