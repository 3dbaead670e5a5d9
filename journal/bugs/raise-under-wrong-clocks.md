# A raise of `max_lateness` reopened periods under slow clocks and on old nodes

**Found by** an independent test of the [fix for raises](lateness-outside-the-fence.md), run by a model; for `take-over`, by reading.

**Symptom.** After a raise with central clocks 6 h slow, a closed figure went from 100 to 150. A site node of 0.2.0 accepted events of closed periods after any raise.

**Cause.** The time of the raise came from central clocks and watermarks, or from the operator's machine. Release 0.2.0 ignores that time.

**Fix.** `topology set` and `take-over` also read the site nodes' clocks and watermark bounds. They ignore the latest of three or more clocks, so one fast clock delays no raise.
Both refuse a raise while a site node of an earlier release answers.

**Cost.** A raise must wait for the end of an upgrade. Site nodes report `watermark_bound_ms` in their status.

**Limit.** The release of an unreachable node is unknown, and refusing for it would forbid every raise during a cut. Such a node of 0.2.0, or one that is rolled back, applies the raise at once.

**Tests.** `LatenessFenceTest`, `LatenessChangeTest.takeoverWithASlowClockReopensNoPeriod`.
