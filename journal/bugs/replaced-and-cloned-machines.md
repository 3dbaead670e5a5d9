# Open: replaced and cloned machines that still run

**Found by** reading; the manual admitted it. The cases are reproduced in tests, and not on real processes. No fix was built. For each there is a run in which the deciding
parties have the same disks, clocks and messages, and must make the opposite decision. That rules out a complete fix, but not a partial one for the last two.

**A replaced site machine acknowledges with an emptied peer.** A is paused and replaced. Then B loses its disk, and A and B reach only each other. A has received nothing since the replacement, and B has lost
what it had received. So both have the inputs of a run without a replacement, in which the link is cut, C is down and B was emptied. Those are tolerated faults, under which a site must take writes for `max_outage`.
Any rule that refuses in the first run refuses in the second. A lease would have to outlast `max_outage`, and so delay each replacement by a day. The rest of the cluster cannot hold the watermark
either: it sees a group with one node down, whose watermark must advance. The batch is on B's disk, and is counted once B is reachable.

**Clones of central nodes release logs.** Clones whose originals are paused or unreachable have the inputs of nodes that were killed and restarted, or whose disks moved to other machines, and so do the sites.
Restarted nodes must release, or every site stops after `max_outage`. A release costs the originals nothing while they can reach the site within `log_retention`. After that they hold the watermark, and name the batches.
This argument does not cover clones whose originals run and reach the same site, which could notice two processes of one node.

**HTTP clients accept a revoked certificate.** A client has the authority's certificate, and its connection to the node. A node that has not received the revocation sends the same handshake as before, so the client
cannot decide otherwise. It would need a second source, such as a revocation list or short-lived certificates. Either must come from the central site, without which a site has to serve clients for `max_outage` and
any extension. A client that requires a fresh list would break that. One that checks a list whenever it can fetch one would refuse the certificate outside such outages.

**Tests.** `KnownLimitsTest.replacedMachineAcknowledgesNothingWithAnEmptiedPeer`, `clonesOfCentralNodesReleaseNothing` and `RevokedCertificateTest` are expected to fail.
`DuplicateMachineTest` has the opposite runs of the first two, and what becomes of their batches.
