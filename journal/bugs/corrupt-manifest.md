# A corrupt manifest stopped a replica

**Found by** reading; two documents contradicted each other.

**Symptom.** A replica whose manifest was corrupt at a start answered nothing until it had copied a peer's files.

**Cause.** Only the manifest lists the unsealed files, and the batches that they hold.

**Fix.** The manifest and its history each have a duplicate. It is written first, and files are deleted only after both writes, so it is never older and names no deleted file.
A start makes the two equal before it deletes unused files. A disk without room for both keeps only the original.

With the manifests of all three replicas corrupted, real nodes refused reports before, and now answered.

**Cost.** Each commit writes the manifest twice, with two more fsyncs. A replica that loses both files still copies a peer.

**Tests.** `ManifestLimitsTest`; `SealingTest.flushDoesNotWriteTheListOfSealedFiles`. The tests of that copy now damage both files.
