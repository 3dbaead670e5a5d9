# A valid Kafka configuration stopped the source

Found by an independent test of the clients, run by a model, before the release of the [topic id check](kafka-recreated-topic.md).

**Symptom.** `default.api.timeout.ms=20000` in `--kafka-config`, which 0.2.0 accepts, gave "Failed to create new KafkaAdminClient".

**Cause.** The new admin client got the consumer's settings. Unlike the consumer, it refuses that timeout below `request.timeout.ms`.

**Fix.** It no longer gets that setting. Its only call has its own timeout, so the fix has no cost.

**Test.** `KafkaSourceConfigTest`.
