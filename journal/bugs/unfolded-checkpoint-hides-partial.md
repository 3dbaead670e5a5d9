# Slow clocks hid `partial` while a rebooted shard replayed a backlog

**Found by** an independent test of the core, run by a model.

**Symptom.** A shard rebooted with clocks that were slow by its downtime. For some seconds, answers were `current` without events that had been acknowledged a minute earlier.

**Cause.** The arrival of a checkpoint of known age marked the whole group as measured, although answers still stated the stored watermark. A replica also sent
that checkpoint's clock with its stored watermark, so its peers took the watermark itself for a measured checkpoint.

**Fix.** A watermark's age is known, in answers and to peers, only once a measured checkpoint is folded.

**Failed attempt.** Requiring a watermark no earlier than the first measured checkpoint, which did not address the second cause.

**Cost.** A restarted shard answers `partial` until it has folded the backlog up to its first checkpoint.

**Test.** `WatermarkAgeTest.slowClocksDoNotHideABacklogAfterAReboot`.
