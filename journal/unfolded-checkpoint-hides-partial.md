# Open: slow clocks hide `partial` while a rebooted shard replays a backlog

**Found by** an independent test of the core, run by a model.

**Symptom.** A shard rebooted with clocks that were slow by its downtime. For some seconds, answers were `current` without events that had been acknowledged a minute earlier.

**Suspected cause.** The arrival of a checkpoint of known age marks the whole group as measured. Answers then state the stored watermark, whose age is still unknown, until that checkpoint is folded.

**Failed attempt.** Treating a watermark's age as known only if it is no earlier than the first measured checkpoint removed the symptom neither in the simulator nor on real processes. The reason is unknown.

**Test.** `WatermarkAgeTest.slowClocksDoNotHideABacklogAfterAReboot` is expected to fail.
