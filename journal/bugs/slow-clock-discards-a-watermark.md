# One slow clock and a shard restart discarded a true watermark

**Found by** an independent test of the core, run by a model. The [fix for several wrong clocks](watermarks-under-wrong-clocks.md) caused it.

**Symptom.** While a site was cut off, one central clock was 10 s slow for 4 s. After the shard's processes restarted together, the site had no watermark,
so statements and `require_closed` reports got `not_closed` until it was reachable.

**Cause.** The slow replica records a correction range around the watermark, and its peers store the range. Only their confirmation of the watermark protected it, and that was in memory.

**Fix.** `clock-corrections` also stores the confirmed watermarks of known age that are inside a range. The next process uses them if the boot id and boot time are unchanged, which shows that no correction was missed.
It reports them as measured, so a peer whose fast clock has been corrected refuses them.

**Cost.** The file is rewritten at each maintenance run while a watermark advances inside a range.

## After a reboot

A reboot invalidates confirmations, so it still discarded the watermark. Keeping them would keep the false watermark of a fast replica that is corrected while it is off.

**Fix.** A replica's own finding is now only a *suspected* correction, which it sends with the reading that its former clock would have now. A peer makes the range permanent
only if that reading is ahead of its own clock too. The replica retracts the finding when its clock returns. At a reboot it keeps only the times that the step had put in the future.

**Cost.** One more field in `clock-corrections` and in the poll response. A replica of 0.2.0 learns a range only once it is permanent.

**Open.** The watermark is still discarded if two clocks of the shard are slow at once, or if one goes back to before the watermark and stays there until the reboot. Answers are then refused or `partial`, never wrong.
Each replica has the same inputs as when all clocks were fast, these were corrected first, and the others during the reboot. There the watermark is false, so no rule is right for both.

**Test.** `WatermarkAgeTest`. `shardRebootWhileOneClockIsBeforeTheWatermarkKeepsIt` and `shardRebootAfterTwoSlowClocksKeepsTheWatermark` are expected to fail.
