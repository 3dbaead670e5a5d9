# A second raise of `max_lateness` under one fast clock reopens periods

**Found by** an independent test of the [fix for raises under wrong clocks](raise-under-wrong-clocks.md), run by a model. The case of a fast site clock is a regression, by reading from that fix.

**Symptom.** `max_lateness` was raised from 48 h to 72 h, and then to 96 h while one clock was fast: a site node's by a day with its peers stopped, or a central node's by 25 minutes with the only site cut off. After the clock's correction, a closed figure went from 100 to 150.

**Cause.** With fewer than three clocks, `LatenessFence.computeChangeTimeMs` keeps the fast one. `LatenessSettings.recordChange` evaluates `max_lateness_at_change` at that future time, when the first raise allows more lateness. That value also applies to all earlier times.

**Fix.** A change keeps each earlier record with a lower lateness in `max_lateness_earlier_changes`, and sites apply the lowest limit of all records.
Leaving the last record unchanged instead would need the true time, to decide whether the first raise is complete.

**Cost.** One more managed setting, which earlier builds ignore. The fast clock still delays the second raise by its error.

**Test.** `LatenessFenceTest.secondRaiseWithOneFastClockReopensNoPeriod`.
