# The first run of a rolling window trusted the clocks

**Found by** reading; the manual admitted it. If all wall clocks had jumped ahead before the first run, it deleted events early.

**Cause.** The window's time advances by the nodes' uptimes, but started from the clocks.

**Fix.** It starts from the cluster's creation, plus the uptime of two nodes. The creation time is the modification time of the topology key,
which existing clusters have too. The authority's certificate was not used, because it is backdated and can be the operator's own.

**Cost.** On a cluster whose nodes have restarted since its creation, the first window is too early, and deletes too little. The command says so, and `--trust-clock` corrects it.
A copy of the key with a new modification time makes the first run as trusting as before.

**Test.** `RetentionCommandTest`.
