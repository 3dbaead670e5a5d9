# A slow site clock admitted live events into a closed period

**Found by** an independent test of the core, run by a model. Reproduced on 0.2.0 with two site clocks an hour slow.

**Cause.** A node refused writes only if both peers agreed against its clock. Two slow clocks confirm each other, and a node that has just started knows
no peer's time. The watermark from before the clocks went back stays, and so does `closed_before`.

**Fix.** A mirror's request carries its time. The node keeps the highest minimum of that and its own, which no checkpoint with its inventory exceeds, and which
one fast clock cannot raise. It stores this bound every minute and reports it to its peers. A live event that is too late for the node's bound or a peer's gets
503 `clock_skew`. A node that has heard from no peer for a minute asks them before it takes a write. Until a mirror reaches it, a started node stores its peers' bound.
Independent tests defeated the first version by emptying two disks in turn during a cut, and the second with two old disks.

| Option | Result, by reasoning |
|---|---|
| The latest of the three site clocks | One fast clock refuses valid events, and three slow ones still change the period. |
| Answer `event_too_late` | Final, and wrong after all clocks were fast. |
| Never lower the bound | After the correction of clocks that were days ahead, the site would refuse everything for days. |
| Lower it only if it would refuse everything | Built first. An independent test of the core, run by a model, corrected clocks that had been 24 h fast: valid late events were refused. With a node down, all events were. |

**Cost.** One small write a minute. A stopped node's bound lasts 3 minutes. [all-clocks-set-back.md](all-clocks-set-back.md) later chose the second and the last option after all.

[slow-mirror-changes-closed-period.md](slow-mirror-changes-closed-period.md) has the cases that this fix missed.

**Test.** `ClosedPeriodTest`.
