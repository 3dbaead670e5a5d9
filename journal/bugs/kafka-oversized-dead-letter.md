# An oversized dead letter stopped Kafka input

**Found by** reading docs/ingest.md, which admitted it.

**Symptom.** A rejected record that the dead-letter topic could not take stopped the source at every start, and with it all partitions.

**Cause.** The error headers, or a lower `max.message.bytes`, made the copy too large, and every send error was fatal.

**Fix.** After `RecordTooLargeException` the value is halved until its parts fit. Each part has the key, the headers and its byte range.
Truncating the value was rejected, because the dead letter can be the last copy. A record whose key and headers alone are too large still stops the source.

**Test.** `KafkaSourceIT` sends 533 kB to a topic that takes 100 kB, and joins the parts.
