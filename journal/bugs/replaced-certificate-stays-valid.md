# A replaced machine's certificate still identified its node

**Found by** reading; the manual admitted it.

**Cause.** The cluster rejected the old machine only by the generation that it stated itself. With another number in `node.json`, its key was as good as its replacement's until an operator revoked it.

**Fix.** `topology replace` ends by adding the node's previous certificates to `replaced_certificates`. A connection with one has a name that is in no topology, so it can only fetch the topology.
Adding them to `revoked_certificates` would close that connection too, and the old machine would keep serving clients instead of learning that it must stop.

**Cost.** One more topology version for each replacement. Nodes of earlier releases ignore the setting.

**Test.** `ReplacedCertificateTest`; `TopologyChangeIT`.
