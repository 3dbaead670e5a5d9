# Rebooted replicas forgot a peer's clock correction

**Found by** an independent test of the [fix for one slow clock](slow-clock-discards-a-watermark.md), run by a model. That fix caused it.

**Symptom.** All clocks were 20 s fast, and a site was cut off. One replica was corrected and then stopped, and its peers were corrected by a reboot. Their watermark was 16 s after 50 acknowledged events that they lacked.

**Cause.** A replica ignored a peer's suspected correction with which its own clock disagreed.

**Fix.** It stores each peer's suspected ranges until that peer retracts them, and treats them like its own at a reboot.

**Cost.** One optional field in `clock-corrections`. If a replica stops while its slow clock is before a cut-off site's watermark, the reboot of a peer discards that watermark.

**Limit.** As for its own findings, it keeps only times that the correction put in the future. Keeping older ones would again let any slow clock discard a true watermark.

**Test.** `WatermarkAgeTest.rebootedReplicasKeepTheCorrectionOfAStoppedPeer`.
