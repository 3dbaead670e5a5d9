# Slow site clocks changed a closed period although the central site knew the time

**Found by** reading; the manual admitted it.

**Cause.** A site node took its [watermark bound](slow-site-clock-changes-closed-period.md) from its own clock and a mirror's. So it had none at feature level 1, where a mirror sends no time, and
a low one if its clock had never been right. A slow mirror beside slow site clocks looked like a correction, and lowered it.

**Fix.** While a mirror polls it, a node asks the replicas of one shard every minute for their latest watermark of any group. It raises its bound to the second highest, which one fast replica cannot set.
Before it lowers the bound it asks all central nodes, and any clock that agrees with the bound prevents that. Since the site node asks, nodes of 0.1.0 never see the message.

**Cost.** Three small requests a minute for each site node. After the correction of fast clocks, the bound falls only once two central nodes answer.

**Open.** Two cases remain, both with only tolerated faults.

- All clocks [go back together](all-clocks-set-back.md) by over `max_lateness`.

A second case, at feature level 1, ended with that level's [own rules](../one-way-upgrades.md).

**Test.** `CentralTimeTest`, with an expected failure for each open case.
