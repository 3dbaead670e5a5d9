# A flood's queries failed with `query_timeout`

**Found by** the project's `query-results` scenario; [the journal](../query-admission.md#open-complex-queries-as-a-backlog) admitted it.

**Cause.** A query's cost is known only after its admission, so a flood's first seconds admit more than the idle cores can finish. Those queries then got `query_timeout`, which says that the
query itself is too expensive. The command line and the dashboard resubmit it as an asynchronous report, which adds to the load.

**Fix.** A missed timeout is the refusal `query_overloaded`, with `Retry-After`, if other queries explain it; [Overload](../../docs/query-engine.md#overload) has the conditions. A query whose own cost exceeds the
timeout still gets `query_timeout` during a flood, so its client still moves on to an asynchronous report.

**Not changed.** The refusal can come late. With the memory budget and the default timeout, two floods of 50 reports of 900,000 rows a second already had only answers and refusals. Of the admitted reports, 25 of 152 and 5 of 62 were
answered, and the others were refused for the memory of merges after up to 12 and 32 s. A fixed limit on open large queries was rejected on paper, because it would refuse a dashboard's panels on an idle node.
A node whose cores are taken by other work than queries still gives `query_timeout`.

**Cost.** A query that is too expensive only on a busy node can get `query_overloaded` until the flood ends.

**Tests.** `OverloadTest.floodOfQueriesThatFitTheirTimeoutIsAnsweredOrRefused` and `queryThatExceedsItsTimeoutAloneIsToldSoDuringAFlood`.
On real processes with `query_timeout=15s` and a flood of 15 s, one report got `query_timeout` before the change, and none after it.
