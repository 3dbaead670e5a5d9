# A site node lowers a correct watermark bound after a peer loses its disk

**Found by** an independent test of the [fix for two fast clocks](two-fast-clocks-reject-valid-events.md), run by a model. It is a regression, by reading from that fix.

**Symptom.** One site node was paused for 6 h, a second lost its disk, all clocks went back 6 h, and the third was paused for 11 s while the second started. All three then accepted live events of a closed period, and a figure went from 100 to 150.

**Cause**, by reading. `WatermarkBound.lowerUnconfirmedBound` trusts the bound of a caught-up peer. An emptied peer stops adopting bounds at a mirror's first request, even if the node with the highest bound has not answered yet.

**Open.** No fix has been attempted yet. The suggested one lets a node without a stored bound adopt bounds until both peers have answered.

**Test.** `CentralTimeTest.peerWithAnEmptyDiskLowersNoBoundWhileAllClocksAreSlow` is expected to fail.
