package com.caravel.adrollup.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.client.SendResult;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Copies rejected records to the dead-letter topic, with their errors in headers. */
final class DeadLetterWriter {
  private final Producer<byte[], byte[]> producer;
  private final String topic;
  private final AtomicReference<@Nullable Exception> firstError = new AtomicReference<>();

  DeadLetterWriter(Producer<byte[], byte[]> producer, String topic) {
    this.producer = producer;
    this.topic = topic;
  }

  void writeRecord(ConsumerRecord<byte[], byte[]> source, SendResult rejection) {
    // The copy gets a new timestamp, so that the topic's retention starts at the rejection.
    ProducerRecord<byte[], byte[]> copy = new ProducerRecord<>(topic, source.key(), source.value());
    source.headers().forEach(copy.headers()::add);
    copy.headers()
        .add("adrollup.error.code", rejection.code().getBytes(UTF_8))
        .add("adrollup.error.detail", rejection.detail().getBytes(UTF_8))
        .add(
            "adrollup.source",
            (source.topic() + "/" + source.partition() + "/" + source.offset()).getBytes(UTF_8));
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
