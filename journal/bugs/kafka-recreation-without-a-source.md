# A topic that was recreated while no source ran lost its unread records silently

**Found by** reading; the manual admitted it.

**Symptom.** The source was stopped, and its topic was deleted with unread records and created again. The next start read the new topic without an error.

**Cause.** The topic's id was only in the group's offsets, which Kafka deletes with the topic.

| Option | Result |
|---|---|
| A state file | Instances move between machines, and containers lose it. |
| Stop whenever the group has no offset | Refuses every first start. |
| An offset of the dead-letter topic in the source's group | Adds a false lag to the group that operators monitor. |
| That offset in a separate group for each topic | Chosen |

**Fix.** `StoredTopicIds` compares and stores the id before the consumer subscribes, and renews it every 30 s. If Kafka's ACLs forbid that, a group with offsets
goes on, and one without stops as at a gap.

**Cost.** One more group for each topic, and a further permission or one `--accept-gaps-until` for a first start under ACLs. If the dead-letter topic is deleted too, or the offsets
have expired, Kafka holds no trace of the group, and nothing can tell it from a new one.

**Test.** `KafkaSourceIT`, with a real broker and source process, with and without the permission.
