# A new `archive_url` could lack archived files

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After a move, a replica referred to a file that only the previous location had, and no command reported it.

**Cause.** `topology set` verified nothing. A node also committed an upload that had started under the previous URL, and checked each reference only once, whatever the URL.

**Fix.** The command fetches each replica's references from `GET /v1/archive/files`, and reads those files at the new location. It repeats that for new references once the nodes have the setting. A node discards an upload if the URL changed meanwhile. A node that the command could not reach checks its references again, and copies an affected day from a peer.

**Cost.** The command reads the whole archive once, and needs its credentials and one replica of each shard. `take-over --set archive_url` has no replica to ask, so run `backup verify` before it.

**Tests.** `ArchiveRelocationTest` and `ArchiveTest.fileStaysLocalIfTheUrlChangesDuringItsUpload`.
