package com.caravel.adrollup.benchmarks.kafka;

import com.caravel.adrollup.benchmarks.load.EventSink;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Writes each request body as one record to a new topic, which acknowledges it after fsync on every
 * in-sync replica, and on at least two. Thread-safe.
 */
final class KafkaSink implements EventSink, AutoCloseable {
  /** One partition for each replica fetcher thread, so that followers fsync in parallel. */
  private static final int PARTITION_COUNT = 12;

  /** A broker handles one request at a time per connection. Coprime to PARTITION_COUNT. */
  private static final int PRODUCER_COUNT = 7;

  private static final int MAX_RECORD_BYTES = 16 << 20;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final String topic;
  private final Admin admin;
  private final List<KafkaProducer<byte[], byte[]>> producers;
  private final AtomicLong sentRecordCount = new AtomicLong();

  KafkaSink(String bootstrapServers, int replicaCount, String compression)
      throws IOException, InterruptedException, ExecutionException {
    topic = "events-%d-%s".formatted(replicaCount, compression);
    admin = Admin.create(Map.of("bootstrap.servers", bootstrapServers));
    waitForBrokers();
    Map<String, String> topicConfig =
        Map.of(
            "flush.messages",
            "1",
            "min.insync.replicas",
            "2",
            "max.message.bytes",
            Integer.toString(MAX_RECORD_BYTES));
    NewTopic definition = new NewTopic(topic, PARTITION_COUNT, (short) replicaCount);
    admin.createTopics(List.of(definition.configs(topicConfig))).all().get();
    Map<String, Object> config =
        Map.ofEntries(
            Map.entry("bootstrap.servers", bootstrapServers),
            Map.entry("acks", "all"),
            Map.entry("linger.ms", 0),
            Map.entry("compression.type", compression),
            Map.entry("max.request.size", MAX_RECORD_BYTES),
            Map.entry("send.buffer.bytes", -1));
    ByteArraySerializer serializer = new ByteArraySerializer();
    producers =
        Stream.generate(() -> new KafkaProducer<>(config, serializer, serializer))
            .limit(PRODUCER_COUNT)
            .toList();
  }

  @Override
  public void sendBatch(int siteIndex, byte[] ndjson) throws InterruptedException {
    long index = sentRecordCount.getAndIncrement();
    try {
      producers
          .get((int) (index % PRODUCER_COUNT))
          .send(new ProducerRecord<>(topic, (int) (index % PARTITION_COUNT), null, ndjson))
          .get();
    } catch (ExecutionException e) {
      // The producer has already retried for delivery.timeout.ms, so the run fails.
      throw new IllegalStateException("Cannot write to topic=" + topic, e);
    }
  }

  /** Throws unless the topic's committed record count equals the number of sent records. */
  void checkRecordCount() throws IOException, InterruptedException, ExecutionException {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      request.put(new TopicPartition(topic, partition), OffsetSpec.latest());
    }
    long recordCount =
        admin.listOffsets(request).all().get().values().stream()
            .mapToLong(ListOffsetsResultInfo::offset)
            .sum();
    if (recordCount != sentRecordCount.get()) {
      throw new IOException(
          "topic=%s has recordCount=%d, expected %s"
              .formatted(topic, recordCount, sentRecordCount));
    }
  }

  @Override
  public void close() {
    producers.forEach(producer -> producer.close(Duration.ZERO));
    admin.close(Duration.ZERO);
  }

  private void waitForBrokers() throws IOException, InterruptedException, ExecutionException {
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    while (admin.describeCluster().nodes().get().size() < KafkaCluster.BROKER_COUNT) {
      if (Instant.now().isAfter(deadline)) {
        throw new IOException("A Kafka broker is not up after timeout=" + START_TIMEOUT);
      }
      Thread.sleep(250);
    }
  }
}
