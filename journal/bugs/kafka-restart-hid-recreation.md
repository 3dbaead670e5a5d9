# A restart hid a recreated Kafka topic

Found by an independent test of the clients, run by a model, before the release of the [first fix](kafka-recreated-topic.md).

**Symptom.** A topic with 1,000 unread records was deleted, and created again 8 s later. The source exited with 1, but a plain restart ran without an error.

**Cause.** The source committed the old topic id only for its assigned partitions, and the assignment loses a topic while it is absent. The commit was
also tried only once, although the topic's creation starts a rebalance, which can refuse it.

**Fix.** Before it exits, the source commits the old id for partition 0, assigned or not. It polls and retries for up to two minutes, and the error says
if that failed.

**Rejected.** Storing the ids in an offset of the dead-letter topic would also cover a source that is down meanwhile. It needs a further permission, and
gives the group a false lag.

**Cost.** None measured. A source that is stopped before the topic exists again reported nothing, until [that option was built](kafka-recreation-without-a-source.md) with a separate group.

**Test.** `PollLoopTest.keepsTheOldIdOfARecreatedTopicThatIsNoLongerAssigned`.
