# Reconciliation never compared expired days

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** One replica counted 1,490 events in an expired day and its peers 1,000. `reconcile --full` found no difference, and a statement billed from that replica.

**Cause.** Hour digests come from raw rows, and so start at the raw floor. A period without them counted as verified.

**Fix.** Each expired day has a linear digest of its long-term rollups, by dimension values and without purged advertisers. Files, dictionaries, retractions and time zones do not affect it.
Replicas compare it after an expiry and in every pass, once each has durably applied the floor. One that differs from two equal peers marks the day as damaged, and the day repair copies it.
A statement reads expired days only from a replica that equals a peer. Hours that only one replica has expired are no longer reported as a difference.

The first version compared only days that compaction had converted. A full disk can prevent that, so a statement's pass also computes the digest from raw rows.

**Cost.** Digests are cached in memory, so the first run after a restart reads all long-term rollups, and a statement over expired days needs a run first. This is not measured at production size.
While only two replicas answer and they differ, statements of that day wait. A run reports an error if a peer runs release 0.2.0; a manual one also if a peer has not converted an expired day within 20 s.

**Not fixed.** If all three replicas differ, the run reports it and statements are refused until one replica is replaced. Rollups name no events, so nothing shows which is right, and an automatic choice could delete the only correct copy.
For the same reason, two replicas with one error outvote a correct one.

**Tests.** `ExpiredDayVerifierTest`, `ExpiredDayReconciliationTest`. `threeDifferentReplicasConverge` and `correctMinorityKeepsItsDay` are expected to fail.
