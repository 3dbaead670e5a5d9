# Generated workload and reference evaluator

**Problem.** Benchmarks must check answers over more events than fit in memory as objects, against
an oracle that cannot share a bug with the engine.

**Decision.** Every event, request batch and query is a pure function of a seed and an index. The
oracle regenerates events instead of storing them, any thread can produce any batch, and a retry is
an earlier index in a later batch. Files of recorded events were rejected without a trial: at about
360 bytes an event, 500 million need 180 GB.

The evaluator reads request JSON itself and has its own time buckets, filters, order and conflict
rule. It works in parallel over queries, not over events, so it needs no merge step that could be
wrong. The cost is that the slowest query bounds a pass.

**Limits.** Generated identities are distinct and retries are exact copies, so large runs exercise
deduplication but not conflicts or corrections. For those, tests pass explicit event lists to
`ReferenceEvaluator.evaluateQuery`. Arrivals are uniform in time, with no daily cycle. The
distribution of dashboard panels and ad hoc shapes is an assumption, not taken from real query logs,
and generated queries that group by many-valued dimensions have a limit of at most 1,000 rows.
