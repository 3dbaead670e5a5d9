package com.caravel.adrollup.kafka;

import com.caravel.adrollup.client.SendResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** The polled records that are not yet saved or dead-lettered, in poll order. Not thread-safe. */
final class PendingRecords {
  /** The approximate heap size of a record without its key and value. */
  private static final int RECORD_OVERHEAD_BYTES = 256;

  private record Delivery(
      ConsumerRecord<byte[], byte[]> source, CompletableFuture<SendResult> result) {}

  private record Poll(
      List<Delivery> deliveries,
      Map<TopicPartition, OffsetAndMetadata> nextOffsets,
      long byteCount) {}

  private final ArrayDeque<Poll> polls = new ArrayDeque<>();
  private long byteCount;

  /** Sends each record's value through sender, and tracks the results. */
  void addRecords(
      ConsumerRecords<byte[], byte[]> records,
      Function<byte[], CompletableFuture<SendResult>> sender) {
    if (records.isEmpty() && records.nextOffsets().isEmpty()) {
      return;
    }
    List<Delivery> deliveries = new ArrayList<>(records.count());
    long pollByteCount = RECORD_OVERHEAD_BYTES;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      byte[] value = record.value() == null ? new byte[0] : record.value();
      deliveries.add(new Delivery(record, sender.apply(value)));
      pollByteCount += RECORD_OVERHEAD_BYTES + record.serializedKeySize() + value.length;
    }
    polls.addLast(new Poll(deliveries, new HashMap<>(records.nextOffsets()), pollByteCount));
    byteCount += pollByteCount;
  }

  /**
   * Removes the oldest polls whose records all have results, and writes their rejected records.
   *
   * @return offsets before which every record is saved or is in the dead-letter topic
   * @throws KafkaException if a record is neither; its offset is then never returned
   */
  Map<TopicPartition, OffsetAndMetadata> removeCompletedPolls(DeadLetterWriter deadLetters) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    while (!polls.isEmpty()
        && polls.getFirst().deliveries().stream()
            .allMatch(delivery -> delivery.result().isDone())) {
      for (Delivery delivery : polls.getFirst().deliveries()) {
        SendResult result = delivery.result().join();
        switch (result.status()) {
          case SAVED -> {}
          case REJECTED -> deadLetters.writeRecord(delivery.source(), result);
          case FAILED ->
              throw new KafkaException(
                  "Events were not delivered, so their offsets are not committed. "
                      + result.detail());
        }
      }
      Poll poll = polls.removeFirst();
      offsets.putAll(poll.nextOffsets());
      byteCount -= poll.byteCount();
    }
    deadLetters.flush();
    return offsets;
  }

  /** Prevents commits for partitions that now belong to another consumer. */
  void removeOffsets(Collection<TopicPartition> partitions) {
    polls.forEach(poll -> poll.nextOffsets().keySet().removeAll(partitions));
  }

  long getByteCount() {
    return byteCount;
  }
}
