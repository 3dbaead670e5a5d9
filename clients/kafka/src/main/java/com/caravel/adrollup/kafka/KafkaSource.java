package com.caravel.adrollup.kafka;

import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.client.EventProducer;
import com.caravel.adrollup.client.ProducerOptions;
import com.caravel.adrollup.client.ProducerStats;
import com.caravel.adrollup.client.SendResult;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Forwards Kafka records, each one JSON event, to a site.
 *
 * <p>An offset is committed only after every record before it is saved, or is acknowledged by the
 * dead-letter topic. A crash therefore repeats records, and the cluster counts each event once.
 */
public final class KafkaSource {
  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration TOPIC_ID_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STATS_INTERVAL = Duration.ofSeconds(10);

  /** Kafka retains the backlog, so the source outlasts any outage of the site. */
  private static final Duration UNLIMITED = Duration.ofDays(3650);

  private final KafkaSourceConfig config;
  private final ConnectionConfig site;
  private final BiFunction<EventProducer, byte[], CompletableFuture<SendResult>> recordSender;
  private volatile boolean isStopRequested;

  /**
   * Creates a source whose recordSender sends a record's value, as EventProducer::sendJson does.
   */
  public KafkaSource(
      KafkaSourceConfig config,
      ConnectionConfig site,
      BiFunction<EventProducer, byte[], CompletableFuture<SendResult>> recordSender) {
    this.recordSender = recordSender;
    this.config = config;
    this.site = site;
  }

  /**
   * Runs until {@link #requestStop}, and passes totals to statsListener periodically.
   *
   * @throws IOException after an error that retries cannot resolve, such as an invalid token
   */
  public void run(Consumer<ProducerStats> statsListener) throws IOException {
    // PollLoop bounds the buffered records, so the producer must not block it first.
    EventProducer producer =
        new EventProducer(
            site,
            ProducerOptions.forBulkTransfer()
                .setIgnoredFields(config.ignoredFields())
                .setDeliveryTimeout(UNLIMITED)
                .setMaxBufferedBytes(Long.MAX_VALUE));
    try (KafkaProducer<byte[], byte[]> deadLetterProducer =
            new KafkaProducer<>(
                config.createProducerProperties(),
                new ByteArraySerializer(),
                new ByteArraySerializer());
        Admin admin = Admin.create(config.createAdminProperties())) {
      DeadLetterWriter deadLetters =
          new DeadLetterWriter(deadLetterProducer, config.deadLetterTopic());
      do {
        try (KafkaConsumer<byte[], byte[]> consumer =
            new KafkaConsumer<>(
                config.createConsumerProperties(),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer())) {
          checkTopicsExist(consumer);
          PollLoop loop =
              new PollLoop(
                  consumer,
                  value -> recordSender.apply(producer, value),
                  deadLetters,
                  config.acceptGapsUntil(),
                  () -> TopicIds.fetch(admin, config.topics(), TOPIC_ID_TIMEOUT));
          StoredTopicIds storedIds =
              new StoredTopicIds(
                  admin,
                  consumer.groupMetadata().groupId(),
                  config.deadLetterTopic(),
                  loop.getTopicIds());
          storedIds.checkAndStore(config.acceptGapsUntil());
          consumer.subscribe(config.topics(), loop);
          pollUntilStopped(loop, storedIds, () -> statsListener.accept(producer.getStats()));
        }
      } while (!isStopRequested);
    } catch (KafkaException e) {
      throw new IOException(
          "The Kafka source stopped: "
              + e.getMessage()
              + (e.getCause() == null ? "" : ": " + e.getCause().getMessage()),
          e);
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  /** Makes {@link #run} commit what is acknowledged and return. Thread-safe. */
  public void requestStop() {
    isStopRequested = true;
  }

  private void pollUntilStopped(PollLoop loop, StoredTopicIds storedIds, Runnable statsReporter) {
    long statsTimeNanos = System.nanoTime();
    while (!isStopRequested && !loop.isTopicRecreated()) {
      loop.pollOnce();
      storedIds.renewIfDue();
      if (System.nanoTime() - statsTimeNanos >= STATS_INTERVAL.toNanos()) {
        statsTimeNanos = System.nanoTime();
        statsReporter.run();
      }
    }
    loop.drainAndCommit();
    statsReporter.run();
  }

  private void checkTopicsExist(KafkaConsumer<byte[], byte[]> consumer) throws IOException {
    for (String topic :
        Stream.concat(config.topics().stream(), Stream.of(config.deadLetterTopic())).toList()) {
      if (consumer.partitionsFor(topic, METADATA_TIMEOUT).isEmpty()) {
        throw new IOException("The Kafka topic '" + topic + "' does not exist");
      }
    }
  }
}
