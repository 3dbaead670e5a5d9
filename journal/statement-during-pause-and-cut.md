# No statement while nodes are paused and a link is cut

**Found by** the history check, once it required a statement under these faults. Open.

**Symptom.** One central node and one node of each of two sites were paused, and one site's link was cut. No statement succeeded within 300 s, so the check failed.
Most refusals said that a run had audited 0 log events and was 0% complete. This was one run, at 2,000 events/s on a saturated machine.

**Cause.** Not established. A statement waits for any run whose coordinator answers. The audit's reads of a site's log do not use the failure detector, and runs
that no statement started wait longer for a silent node. Either could hold that run.

**Test.** `bin/history-check run` with `--closed-day-events`, which CI does not run. There is no deterministic test yet.
