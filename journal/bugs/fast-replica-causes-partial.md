# One fast replica clock made answers partial

**Found by** an independent test of the clock fixes, run by a model.

**Symptom.** With one replica's clock 60 s fast, 30 of 30 reports through the other two nodes were `partial`.

**Cause.** A watermark's age is measured by the later of the coordinator's and the replica's clock, and the selection of a replica ignored clocks.

**Fix.** A probe's response has the node's wall time. A replica that is over 5 s ahead of both peers ranks after them, and gets no stripe.

**Cost.** One field per probe. That replica's cache is unused meanwhile.

**Later.** A replica now [refuses a partial answer](../slow-replicas.md#partial-answers) while a peer may be current. That covers a fast clock, so the field and the ranking are gone.

**Limit.** Answers that the fast node coordinates, or that use it before the next probe or as a fallback, are still `partial`. Two clocks cannot show which is wrong, and trusting the earlier one would hide real delays.

**Test.** `CoordinatorTest.queryAvoidsAReplicaWithAFastClock`. `CompletenessTest.fastCoordinatorClockCausesNoPartialStatus` is expected to fail. On real processes, 1 of 90 reports was still `partial`.
