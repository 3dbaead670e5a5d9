# The HAProxy recipe refused what its nodes served

**Found by** an independent test of the clients, run by a model.

**Symptom.** With one node down and the others restarted, HAProxy answered 503 to all events, or to all reports, while two nodes served them.
It answered 400 to a token for 3,000 advertisers.

**Cause.** Both backends polled `/readyz`, which needs a finished catch-up. HAProxy's default buffer is 16 KiB.

**Fix.** Events poll `/readyz?check=writes`. Reports prefer ready nodes, and use all running ones if none is ready. The buffer is 72 KiB.
Polling only `/healthz` was rejected: it would send reports to a node that is still rebuilding while others are ready.

**Cost.** Up to 144 KiB for each busy connection, instead of 32 KiB.

**Tests.** `RecipeIT`, and the long token in `LoadCommandIT`, with real HAProxy.
