# The Kafka source skipped the first records of a recreated topic

**Found by** an independent test of the clients, run by a model.

**Symptom.** A topic was deleted and created again while the source did not fetch, and grew past the old position. 500 of 1,500 records
counted, with no lag and no error.

**Cause.** The source noticed a gap only through an invalid offset. Kafka's consumer keeps its position when a topic's id changes.

**Fix.** The source reads the topics' ids before it creates a consumer, and stores the id in each committed offset's metadata. It compares the
ids every second, and before it reads a newly assigned partition. A changed id is a gap, since nothing shows whether the old topic was read to
its end: the source commits offset 0 with the old id and exits with 1, so a supervisor's restart cannot hide it. With `--accept-gaps-until` it
reads the new topic from its start.

**Rejected.** Seeking in the running consumer: it can still hold a fetch of the old topic at the same offset. The consumer is replaced instead.

**Cost.** One admin client, and one metadata request a second. An offset of 0.2.0 has no id, and is trusted. A topic that is recreated while no
source runs needed [a further fix](kafka-recreation-without-a-source.md).

**Tests.** `PollLoopTest`; `KafkaSourceIT` with a real broker and a paused source.
