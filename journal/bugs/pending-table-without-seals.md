# A table without seals stayed pending

**Symptom.** Two simulator seeds with an archived day never converged, because one node's `adrollup_serving_pending_builds` stayed above 0. No answer was wrong.

**Cause.** A day keeps its layout while a shard has no common seal of it, since a new one usually follows. After a split or a repair, none followed for the archived day. A table of it that no peer had could not be built, since no replica
listed the layout's seals. An archived seal ends the attempts, but that error never came.

**Fix.** Such a table no longer counts as pending once it has failed. It is still tried, at growing intervals, and the shards answer for it. `OldDayTablesTest` has the case.
