# An undecodable batch could be acknowledged

**Found by** reading; the manual admitted it.

**Symptom.** Such a batch holds its site's watermark until it is declared lost. No request is known that produces one.

**Cause.** The log stores opaque bytes, and nothing read a batch back before its acknowledgement. A fault of the encoder or of memory before the checksum would have shown only on the replicas.

**Fix.** A site node decodes each batch once after encoding it, and otherwise fails the request. The checksum protects it from then on.

The hold remains for batches of earlier releases. It is the only safe behaviour: a watermark past the batch would claim events that no report has.

**Cost.** One decode per event at the sites, which [took](../batch-format.md) 69 ns without decompression. The effect on ingest was not measured.

**Tests.** `EncodedBatchTest`. `MirroringTest.holdsWatermarkAtUndecodableBatchAndFoldsTheRest` checks the hold. There is no expected failure, because it could pass only with a false watermark.
