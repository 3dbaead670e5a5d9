# One advertiser's stalled downloads excluded the others

**Found by** an independent test of the clients, run by a model.

**Symptom.** While one advertiser read nothing of its downloads, the exports of all others got 429.

**Cause.** Only synchronous reports had a fair share of the responses' memory. With a heap of 1 GB, a single Parquet or XLSX download took over half of it.

**Fix.** At most half of that memory counts against other callers, however much one holds. A writer's buffer shrinks to a quarter of it.

**Not chosen.** A limit per caller would refuse parallel exports on an idle node. Aborting a stalled download would not stop a slow one.

**Cost.** Responses could take 9% of the heap instead of 6%, and [now 12%](large-bodies-exclude-others.md). Below a heap of about 2 GB, Parquet row groups are smaller. Two callers together can still fill the memory.

**Test.** `LargeResponseTest.callerThatFillsTheBudgetLeavesHalfOfItToOthers`. `twoCallersLeaveMemoryToAThird` is expected to fail.
