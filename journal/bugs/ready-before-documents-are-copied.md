# A central node was ready before it could be stopped

**Found by** reading commit dbcf4030, which made the cluster tests wait instead of stopping a node just after the start.

**Symptom.** All nodes were ready, one stopped, and statements got 503 `documents_unavailable` until it returned.

**Cause.** A node that started while a peer was down lists statements without that peer only once it has copied the peer's documents. It tries every second, but the
peer was ready as soon as it had copied the others.

**Fix.** A started node is ready only when no peer that answers still lacks a copy of its documents. `TestCluster` waits for readiness alone again.
The wait ends after 10 s, since a peer with a full disk must not keep a healthy node out of the load balancer.

**Cost.** Up to about a second until a central node is ready, if another started while it was down.

**Test.** `StopAfterStartTest`.
