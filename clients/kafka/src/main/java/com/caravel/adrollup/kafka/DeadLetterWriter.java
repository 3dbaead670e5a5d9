package com.caravel.adrollup.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.client.SendResult;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies rejected records to the dead-letter topic, with their errors in headers. */
final class DeadLetterWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeadLetterWriter.class);

  private final Map<String, Long> countsByCode = new HashMap<>();
  private final Producer<byte[], byte[]> producer;
  private final String topic;
  private final AtomicReference<@Nullable Exception> firstError = new AtomicReference<>();

  DeadLetterWriter(Producer<byte[], byte[]> producer, String topic) {
    this.producer = producer;
    this.topic = topic;
  }

  void writeRecord(ConsumerRecord<byte[], byte[]> source, SendResult rejection) {
    String origin = source.topic() + "/" + source.partition() + "/" + source.offset();
    long count = countsByCode.merge(rejection.code(), 1L, Long::sum);
    // Logging at powers of two bounds the log's size; the topic has every record.
    if (Long.bitCount(count) == 1) {
      LOGGER.warn(
          "Rejected {} with code={} ({} so far): {}",
          origin,
          rejection.code(),
          count,
          rejection.detail());
    }
    // The copy gets a new timestamp, so that the topic's retention starts at the rejection.
    ProducerRecord<byte[], byte[]> copy = new ProducerRecord<>(topic, source.key(), source.value());
    source.headers().forEach(copy.headers()::add);
    copy.headers()
        .add("adrollup.error.code", rejection.code().getBytes(UTF_8))
        .add("adrollup.error.detail", rejection.detail().getBytes(UTF_8))
        .add("adrollup.source", origin.getBytes(UTF_8));
    var _ = producer.send(copy, (_, error) -> firstError.compareAndSet(null, error));
  }

  /** Blocks until all written records are acknowledged. After one failure, every call throws. */
  void flush() {
    producer.flush();
    Exception error = firstError.get();
    if (error != null) {
      throw new KafkaException("Cannot write to the dead-letter topic '" + topic + "'", error);
    }
  }
}
