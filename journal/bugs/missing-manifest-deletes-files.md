# A missing manifest made a replica delete its intact files

**Found by** an independent test of the core, run by a model, from reading.

**Symptom.** A replica that started without its manifest and the duplicate deleted all files but those of sealed days. When all three real replicas lost them, nothing was left to recover, and a report answered 0.

**Cause.** The start took the missing manifest for an interrupted first flush.

**Fix.** The empty file `store/committed` follows the first manifest. With it, a missing manifest counts as a corrupt one: the files stay, and the replica answers nothing until it has copied a peer.
A store of an earlier release gets the file at its first start.

On real nodes that all lost both manifests, reports were refused. Putting one manifest back recovered the shard.

**Cost.** Such a replica needs an intact peer or a restore; it no longer starts again from the site logs.

**Tests.** `ManifestLimitsTest.startWithoutBothManifestsKeepsTheDataFiles` and `crashInTheFirstFlushIsNotALostManifest`.
