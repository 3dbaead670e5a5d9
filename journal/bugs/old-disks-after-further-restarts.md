# A further restart hid two old site disks

**Found by** reading; the manual admitted it.

**Symptom.** Two nodes returned on old disks during a link cut, and restarted again before it healed. Answers were `current` without their lost events, although the central site had seen later states of both.

**Cause.** The states in which the nodes had found their disks were in memory only. By the next start, new writes or a rolling restart had hidden them.

**Fix.** Each node stores the pairs of concurrent starts in `site-starts`, until a mirror has seen its present state. A witnessed state counts against a stored start only if its incarnation started earlier.
Start times increase along a disk's history whatever the clock does, so a later state never counts.

| Option | Result, by reasoning |
|---|---|
| Store the later incarnations instead of times | An old copy of that file lacks them, so one old disk would hold the watermark. |
| Each node reports only its own rollback | A mirror can make a checkpoint from one of the two and the third node first. |

**Cost.** A few small writes for each start, and one number in each inventory. A stored start is missed if a slow clock dates it before the start of the witnessed incarnation, and the old copy predates that start too.

**Test.** `OldDisksTest.twoOldDisksHoldTheWatermarkAfterFurtherRestartsDuringTheCut` and `storedStartsOnOldDisksHoldNothingUnderSlowClocks`.
