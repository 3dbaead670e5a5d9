# Central nodes of 0.2.0 and 0.3.0 together answered statements with 500

**Found by** a run on real processes, by a model. docs/upgrade.md forbids this mix.

**Symptom.** `POST /v1/statements` got 500 on nodes of both releases, instead of a retryable refusal.

**Cause.** The watermarks in the response to `reconcile.check` moved to another field. Each release read null from the other.

**Fix.** The statement gate recognizes the earlier response, and answers 503 `not_reconciled` with the names of those replicas.

The rerun also found that a node of 0.3.0 halted on its first poll of such a replica, whose response lacks `checkpoint_clocks_ms`. That field now defaults to empty.

A node of 0.2.0 still answers 500, and creates no statement. Sending it the field that it expects was rejected: it would then bill from a mixed cluster, which nothing tests.

**Cost.** None.

**Tests.** `ReplicaProtocolTest`, and `SecondReleaseTest.statementIsRefusedUntilTheLastReplicaIsUpgraded`. The remaining 500 comes from the code of 0.2.0, so no test of this source can show it.
