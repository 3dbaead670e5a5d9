# Slow clocks hid `partial` while a rebooted shard replayed a backlog

**Found by** an independent test of the core, run by a model.

**Symptom.** A shard rebooted with clocks that were slow by its downtime. For some seconds, answers were `current` without events that had been acknowledged a minute earlier.

**Cause.** The arrival of a checkpoint of known age marked the whole group as measured. Answers then stated the stored watermark, whose age was still unknown, until that checkpoint was folded.

**Fix.** A watermark has a known age only if it is no earlier than the first measured checkpoint.

**Cost.** A started replica answers `partial` until it has folded that checkpoint.

**Test.** `WatermarkAgeTest.unfoldedCheckpointDoesNotMakeAStoredWatermarkLookRecent`.
