# Nodes with different zone rules gave different answers

**Found by** reading; the manual admitted it.

**Symptom.** From the first host's update of `tzdata` to the last one's restart, the bounds of a local day depended on the node that answered.

**Cause.** Each process took the newest rules of its own host.

**Fix.** A central node whose host has newer rules than the bundled ones stores them in its own replicated document. Every central node applies the newest
rules of all documents, and is not ready before it has read them. A restart without those rules empties the document, so a wrong package can be withdrawn.

| Rejected option | Obstacle |
|---|---|
| Refuse on a node whose version is not the newest | A rolling restart would leave one node to answer. |
| Name the version in the topology | A host no longer has the previous version's files after an update. |
| One immutable document per version | A wrong version could never be withdrawn. |

**Still open.** The switch is not atomic: a node follows within 100 ms of receiving the document, so one that is cut off follows late, as with the catalog.
Site nodes and commands have no documents, and convert local times in input by their own host's rules. Rules of a Java runtime that is newer than the bundled
ones are not shared; a release's runtime is the same on all hosts.

A cut-off node cannot both follow at once and stay available. A cut-off node sees the same messages whether or not another host was updated, yet a site must accept events for 24 hours, and a central node
answers while its peers are down. That does not excuse connected nodes. Central nodes could switch in two phases, and refuse local times between them, for longer if the decision is lost. Reachable sites and commands
could receive the rules. Neither was built. `SharedZoneRulesTest.centralNodesSwitchTheirRulesAtOnce` and `siteNodesKnowTheRulesOfTheCentralNodes` are expected to fail.

**Cost.** One document of a few hundred KB for each updated central host, on every central node. Nothing is written while no host has newer rules than the release.

**Tests.** `SharedZoneRulesTest`, and `ZoneTest.hostsWithDifferentSystemRulesResolveADateAlike`.
