# No statement while nodes were paused and a link was cut

**Found by** the history check, once it required a statement under these faults.

**Symptom.** One central node and one node of each of two sites were paused, and one site's link was cut. No statement succeeded within 300 s.

**Cause.** The check sent its requests to random nodes, the paused one included, and waited 70 s for each. Only four reached a running node. The first guess, that the audit waited
for the paused nodes, came from refusals that belonged to an earlier phase.

**Fix.** During this fault, the check asks only the nodes that it has not paused. Its limit is unchanged. With the same seed, the phase then took 53 s, at 2,000 events/s.

**Test.** `bin/history-check run` with `--closed-day-events`, which CI does not run.
