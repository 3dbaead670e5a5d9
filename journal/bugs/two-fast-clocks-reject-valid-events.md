# Two briefly fast clocks made a site reject valid events

**Found by** an independent test of the [fix for clocks that are set back](all-clocks-set-back.md), run by a model. That fix caused it.

**Symptom.** One site clock and a mirror's were 48 h fast for 3 s. All three site nodes then gave `event_too_late` to events that were 30 minutes old, though no period had closed.

**Cause.** The two clocks raised one node's watermark bound. Its peers applied the highest bound of the group, and it no longer fell.

**Fix.** A checkpoint raises two nodes' bounds. So a node that has heard from both caught-up peers within 15 s applies its own bound and the lower of theirs.
It lowers its own bound if neither peer and no central watermark shares it. Until then it answers late events with the retryable `clock_skew`.

**Cost.** That node polls every central node each 5 s until its bound falls.

**Open.** While a node of the group is down, the bound stays: that node may have been the second one in a checkpoint, with the other clocks slow since. By reading, it also stays if a starting peer has copied it. Both take two fast clocks, one more than the guarantees allow.

**Tests.** `ClosedPeriodTest.oneFastSiteClockAndAFastMirrorCloseNoPeriod`. Its variant with a stopped node is expected to fail.
