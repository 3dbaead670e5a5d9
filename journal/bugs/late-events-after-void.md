# Reports counted the late events of an open void

**Found by** an independent test of the documented limits, run by a model.

**Symptom.** Ten clicks arrived after `correct void` had selected their publisher. Reports counted them 130 s later, and would have until somebody ran `void-late`.

**Cause.** Only the command could write corrections, because only it had a token for a site.

**Fix.** One central node searches for late events, and sends their voids to a site node over the nodes' own protocol. The site takes only void revisions that way, and
applies the rules of a backfill. The voids are ordinary log events, so replicas, audits and backups need no change. What makes this safe:

| Risk | Measure |
|---|---|
| A `billing` token can record an open void, and could then change events. | A void becomes automatic only through a request with a `backfill` token. |
| An operator interrupts a mistaken `void`, and the cluster completes it. Or the cluster takes events from a running command, whose totals are then wrong. | The command makes the void automatic only when it has finished. Voids of 0.2.0 may be unfinished, so they wait for one `void-late`. |
| A stale replica supplies a body that a correction has moved out of the selection. | The search waits for a log position of all reachable sites. |
| Two nodes search at once. | They save equal bodies. |

Filtering reports by the open voids was not built: every query would need the dimensions of every void, and so lose its cubes.

**Cost.** A report counts a late event for up to one interval and one pass. Each automatic void costs one report per pass, and a scan of its raw rows if that finds an event.
A central node's certificate can now void events. A site node of 0.2.0 refuses the voids, and the next one is tried.

**Test.** `OpenVoidTest.clusterAppliesAutomaticVoidsAndForgetsClosedOnes`.
