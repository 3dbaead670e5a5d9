# Replacing a node back onto its former certificate never finished

**Found by** reading, in an independent test of the core, run by a model.

**Symptom.** `topology replace --certificates` waited forever for the node to start.

**Cause.** The first replacement had added that certificate to `replaced_certificates`, and nothing removed it.

**Fix.** `replace` and `take-over` remove the certificate with which they configure a node from that list. `revoked_certificates` is unchanged.

**Test.** `ReplaceCommandTest.nodeReturnsToItsFormerCertificate`.
