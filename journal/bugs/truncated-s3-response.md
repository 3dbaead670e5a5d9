# One broken S3 connection destroyed all retained backups

**Found by** an independent test of the operator's tools, run by a model. Its proxy closed a connection within the response headers of the listing that follows a backup.

**Cause.** The HTTP client takes the end of the connection for the end of the headers, and the SDK parses the empty body as an empty listing. The pruner found no manifest, and deleted every chunk.
A truncated download likewise made a manifest look corrupt, so that it protected no chunk.

**Fix.** A listing without `IsTruncated`, a download with neither a length nor a body, and a response that cannot be parsed are retried. The pruner deletes no chunk if the listing is empty, or unless it has read all its retained manifests.

**Cost.** A corrupt manifest keeps its author's unused chunks until that backup expires.

**Tests.** `ObjectStorageTest`, `DocumentCopiesTest.prunerKeepsTheChunksOfAManifestThatItCannotRead`.
