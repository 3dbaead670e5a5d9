# A split ended the alert for a lost site's uncounted events

**Found by** an independent test of the operator's tools, run by a model. A lost site reported a batch and was stopped. After a split, `status --check` found no problem.

**Cause.** Each central node stored only the reports that it had received itself, and a split replaces the nodes.

**Fix.** Central nodes exchange the reports: with one peer every 5 s, and with all peers in every observation, which precedes each step of a topology change.

**Cost.** These small requests, once a group is retired. The loss of all central disks still loses the reports of nodes that no longer run.

**Test.** `TopologyChangeTest.keepsReportingUncountedBatchesAfterASplit`.
