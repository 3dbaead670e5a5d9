package com.caravel.adrollup.kafka;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the ids of a group's input topics where they outlast the topics, whose offsets Kafka
 * deletes with them: each is the metadata of an offset of the dead-letter topic, in a group of its
 * own.
 */
final class StoredTopicIds {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredTopicIds.class);

  /** Kafka expires the offset of a group without members by the time of its last commit. */
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(30);

  private final Admin admin;
  private final String groupId;
  private final TopicPartition storagePartition;
  private final TopicIds topicIds;
  private long renewalTimeNanos = System.nanoTime();

  StoredTopicIds(Admin admin, String groupId, String deadLetterTopic, TopicIds topicIds) {
    this.admin = admin;
    this.groupId = groupId;
    this.storagePartition = new TopicPartition(deadLetterTopic, 0);
    this.topicIds = topicIds;
  }

  /**
   * Compares topicIds with the stored ids, and replaces those.
   *
   * @throws KafkaException if a topic may have been created again, and acceptGapsUntil has passed
   */
  void checkAndStore(Instant acceptGapsUntil) {
    for (String topic : topicIds.idsByTopic().keySet()) {
      try {
        OffsetAndMetadata stored = fetchOffsets(getStorageGroup(topic)).get(storagePartition);
        if (stored != null && topicIds.isOfOtherTopic(new TopicPartition(topic, 0), stored)) {
          OffsetGaps.checkRecreationAccepted(List.of(topic), acceptGapsUntil);
        }
        AdminResults.waitForResult(storeId(topic));
      } catch (AuthorizationException _) {
        String permissions =
            "Read on the group %s and the topic %s"
                .formatted(getStorageGroup(topic), storagePartition.topic());
        if (fetchOffsets(groupId).keySet().stream().noneMatch(key -> key.topic().equals(topic))) {
          OffsetGaps.checkAccepted(
              ("the group is new or %s was deleted and created again, and the source needs %s to"
                      + " tell which")
                  .formatted(topic, permissions),
              acceptGapsUntil);
        }
        LOGGER.info("The id of {} is not stored, since that needs {}", topic, permissions);
      }
    }
  }

  /** Stores the ids again, without waiting, if RENEWAL_INTERVAL has passed. */
  void renewIfDue() {
    if (System.nanoTime() - renewalTimeNanos < RENEWAL_INTERVAL.toNanos()) {
      return;
    }
    renewalTimeNanos = System.nanoTime();
    for (String topic : topicIds.idsByTopic().keySet()) {
      var _ =
          storeId(topic)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null
                        && !(AdminResults.unwrapFailure(failure)
                            instanceof AuthorizationException)) {
                      LOGGER.warn(
                          "Storing the id of {} failed and will be retried: {}",
                          topic,
                          failure.getMessage());
                    }
                  });
    }
  }

  private KafkaFuture<Void> storeId(String topic) {
    OffsetAndMetadata offset =
        topicIds.addTopicId(new TopicPartition(topic, 0), new OffsetAndMetadata(0));
    return admin
        .alterConsumerGroupOffsets(getStorageGroup(topic), Map.of(storagePartition, offset))
        .all();
  }

  private Map<TopicPartition, OffsetAndMetadata> fetchOffsets(String group) {
    return AdminResults.waitForResult(
        admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
  }

  private String getStorageGroup(String topic) {
    return groupId + ".topic-id." + topic;
  }
}
