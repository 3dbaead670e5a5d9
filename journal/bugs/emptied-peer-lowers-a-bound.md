# A site node lowers a correct watermark bound after a peer loses its disk

**Found by** an independent test of the [fix for two fast clocks](two-fast-clocks-reject-valid-events.md), run by a model. It is a regression, by reading from that fix.

**Symptom.** One site node was paused for 6 h, a second lost its disk, all clocks went back 6 h, and the third was paused for 11 s while the second started. All three then accepted live events of a closed period, and a figure went from 100 to 150.

**Cause**, by reading. `WatermarkBound.lowerUnconfirmedBound` trusts the bound of a caught-up peer. An emptied peer stops adopting bounds at a mirror's first request, even if the node with the highest bound has not answered yet.

**Fix.** A started node adopts the first bound of each peer, however late it arrives. It cannot report that it has caught up before that. This also applies to an old disk, and after another restart.

**Cost.** A starting node now always copies a bound that two fast clocks have raised; before, a mirror's request could prevent that.

**Limit.** While the only node with the bound is unreachable, its peers accept events by their slow clocks. They have the inputs of a group with correct clocks and one stopped node, which must accept them.

**Test.** `CentralTimeTest.peerWithAnEmptyDiskLowersNoBoundWhileAllClocksAreSlow`. `emptiedAndLaggingNodesChangeNoClosedPeriodWhileAllClocksAreSlow` shows the limit, and is expected to fail.
