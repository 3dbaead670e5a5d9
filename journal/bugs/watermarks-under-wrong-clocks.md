# Several wrong clocks overstated a watermark or hid `partial`

**Found by** reading; the manual admitted all but the second case.

**Symptoms.** A watermark from fast clocks survived if its shard was stopped from before their correction until its time had passed. It also survived in a running shard, if its site had been cut off for longer than the
error. And if the coordinator's and the replicas' clocks were slow by the age of an old watermark, answers were not `partial` for up to 20 s.

**Cause.** Watermarks were compared only with the wall clock, which cannot show its own error.

**Fix.** Mirrors and peers send each checkpoint with its age by monotonic clocks. A replica refuses or discards one whose time plus age is over 5 s ahead of its wall clock. It stores its machine's boot id and boot time,
so its next process sees a step of the clock in between. Until it knows the age of a stored watermark, answers state one that is older than `max_lag`; an earlier watermark is always true.

**Cost.** After all replicas of a shard restart, answers are `partial` until the first checkpoint. If all their clocks go back by over 5 s during a cut, or [in some cases one does](slow-clock-discards-a-watermark.md), that site has no watermark until it is reachable.
The file `clock-corrections` has version 2.

## Open: all machines of a shard reboot

Take two runs in which a site is cut off, the shard loses power, and it returns at 12:00. In the first, all clocks are an hour fast, the cut is at 10:00, and they are corrected during the outage. In the second
they are right, and the cut is at 11:00. Until the outage every clock reading and message is the same, so the disks are. A reboot resets the monotonic clock, and the site is unreachable, so all later inputs are the same too.
The shard must therefore treat the stored watermark of 11:00 alike in both. The second run has only tolerated faults, and dropping the watermark there would refuse the statements and `require_closed` reports of every closed period
for as long as the cut lasts. The first run has more than the one tolerated fast clock. The manual promises those statements in the second run, and excludes the first. So no fix exists within the promises: `WatermarkAgeTest.shardRebootAfterOneSlowClockKeepsTheWatermark` would fail.

**Test.** `WatermarkAgeTest`. `KnownLimitsTest.shardThatWasPoweredOffDuringTheCorrectionOfFastClocksDiscardsItsWatermark` is expected to fail.
