package com.caravel.adrollup.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class PollLoopTest {
  @Test
  void continuesAtTheEarliestRecordWithoutAValidOffset() {
    TopicPartition partition = new TopicPartition("events", 0);
    MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none");
    consumer.assign(List.of(partition));
    consumer.updateBeginningOffsets(Map.of(partition, 5L));
    PollLoop loop =
        new PollLoop(
            consumer,
            _ -> new CompletableFuture<>(),
            new DeadLetterWriter(new MockProducer<>(), "rejected"));
    loop.pollOnce();
    assertThat(consumer.position(partition)).isEqualTo(5);

    consumer.updateBeginningOffsets(Map.of(partition, 9L));
    consumer.setPollException(new OffsetOutOfRangeException(Map.of(partition, 5L)));
    loop.pollOnce();
    assertThat(consumer.position(partition)).isEqualTo(9);
  }
}
