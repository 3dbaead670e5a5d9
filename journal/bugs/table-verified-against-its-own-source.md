# A serving table was verified against the replica that it was built from

**Symptom.** `ServingLifecycleTest` with one replica that exports wrong amounts returned a cost that was 1 too high, after an unrelated change had shifted the simulator's timing.

**Cause.** The builder read replica `buildId mod n` of each shard, and the verifier replica `(buildId + 1) mod n`. Each took `n` from its own list of the replicas that had the seal.
While one replica had yet to index the seal, or with only one running, both chose the same replica, and its wrong rows agreed with themselves.

**Fix.** A table's manifest lists its sources, and the verifier never reads one of them. A shard with one running replica therefore gets no new table.
`aTableIsNeverVerifiedAgainstTheReplicaThatItWasBuiltFrom` covers that case.
