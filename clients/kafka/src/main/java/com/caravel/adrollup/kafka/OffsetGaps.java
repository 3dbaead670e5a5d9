package com.caravel.adrollup.kafka;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides where a partition without a valid offset continues. A gap is a range of lost records. */
final class OffsetGaps {
  private static final Logger LOGGER = LoggerFactory.getLogger(OffsetGaps.class);

  private OffsetGaps() {}

  /**
   * Returns the first remaining offset of each partition of failure.
   *
   * @throws KafkaException if unread records may be missing, and acceptGapsUntil has passed
   */
  static Map<TopicPartition, OffsetAndMetadata> findResumeOffsets(
      Consumer<?, ?> consumer, InvalidOffsetException failure, Instant acceptGapsUntil) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    consumer
        .beginningOffsets(failure.partitions())
        .forEach((partition, offset) -> offsets.put(partition, new OffsetAndMetadata(offset)));
    if (failure instanceof LogTruncationException truncation) {
      offsets.putAll(truncation.divergentOffsets());
    }
    Map<TopicPartition, Long> expectedOffsets =
        failure instanceof OffsetOutOfRangeException outOfRange
            ? outOfRange.offsetOutOfRangePartitions()
            : Map.of();
    List<String> gaps = new ArrayList<>();
    offsets.forEach(
        (partition, next) -> {
          Long expectedOffset = expectedOffsets.get(partition);
          if (expectedOffset != null) {
            gaps.add(
                "%s lacks offset %d and continues at %d"
                    .formatted(partition, expectedOffset, next.offset()));
          } else if (next.offset() > 0) {
            gaps.add(
                "%s starts at offset %d, and the group is new or its offsets have expired"
                    .formatted(partition, next.offset()));
          }
        });
    if (!gaps.isEmpty()) {
      checkAccepted(String.join("; ", gaps), acceptGapsUntil);
    }
    return offsets;
  }

  /**
   * Treats the end of each deleted topic as a gap, since nothing shows whether it was read.
   *
   * @throws KafkaException if acceptGapsUntil has passed
   */
  static void checkRecreationAccepted(Collection<?> topicsOrPartitions, Instant acceptGapsUntil) {
    checkAccepted(
        "the topic of %s was deleted and created again".formatted(topicsOrPartitions),
        acceptGapsUntil);
  }

  static void checkAccepted(String gaps, Instant acceptGapsUntil) {
    Instant now = Instant.now();
    if (now.isAfter(acceptGapsUntil)) {
      throw new KafkaException(
          ("Kafka has deleted records that may be unread: %s. Load their events from another"
                  + " source. To continue without them, add --accept-gaps-until %s")
              .formatted(gaps, now.plus(1, ChronoUnit.HOURS).truncatedTo(ChronoUnit.SECONDS)));
    }
    LOGGER.warn("Continuing after accepted gaps: {}", gaps);
  }
}
