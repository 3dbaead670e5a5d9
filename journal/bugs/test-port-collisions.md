# A test's node found its port in use

**Found by** one run of `bin/test`, in `FirstReleaseRollbackTest`. It did not repeat.

**Cause**, by reading. `TestCluster.findFreePorts` separated the two test processes by the parity of their fork numbers, which need not differ in a parallel build.
It could also return a port again that an earlier call had assigned to a node that was not running. Which of the two happened is unknown.

**Fix.** It reserves each port as [local clusters](local-port-collisions.md) do, in a range of its own.

**Test.** `TestClusterTest`.
