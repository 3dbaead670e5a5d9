# One slow clock and a shard restart discarded a true watermark

**Found by** an independent test of the core, run by a model. The [fix for several wrong clocks](watermarks-under-wrong-clocks.md) caused it.

**Symptom.** While a site was cut off, one central clock was 10 s slow for 4 s. After the shard's processes restarted together, the site had no watermark,
so statements and `require_closed` reports got `not_closed` until it was reachable.

**Cause.** The slow replica records a correction range around the watermark, and its peers store the range. Only their confirmation of the watermark protected it, and that was in memory.

**Fix.** `clock-corrections` also stores the confirmed watermarks of known age that are inside a range. The next process uses them if the boot id and boot time are unchanged, which shows that no correction was missed.
It reports them as measured, so a peer whose fast clock has been corrected refuses them.

**Cost.** The file is rewritten at each maintenance run while a watermark advances inside a range.

## Open: a reboot

The watermark is still discarded if all machines of the shard reboot after the step. Answers are then refused or `partial`, never wrong.
Keeping confirmations across a reboot would keep the false watermark of a fast replica that is corrected while it is off, although a peer saw the correction.
A replica could instead retract its range once its clock agrees with the checkpoint clock again. Peers merge ranges by union, so that needs a new protocol step, which has not been built.

**Test.** `WatermarkAgeTest.shardRestartAfterOneSlowClockKeepsTheWatermark`. `shardRebootAfterOneSlowClockKeepsTheWatermark` is expected to fail.
