package com.caravel.adrollup.kafka;

import com.caravel.adrollup.client.SendResult;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls, forwards and commits. Confined to the consumer's thread. */
final class PollLoop implements ConsumerRebalanceListener {
  /** The size of pending records at which fetching pauses. */
  static final long MAX_PENDING_BYTES = 32 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(PollLoop.class);
  private static final Duration BUSY_POLL_TIMEOUT = Duration.ofMillis(10);
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(200);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  private final Consumer<byte[], byte[]> consumer;
  private final Function<byte[], CompletableFuture<SendResult>> sender;
  private final DeadLetterWriter deadLetters;
  private final Instant acceptGapsUntil;
  private final PendingRecords pendingRecords = new PendingRecords();
  private final Map<TopicPartition, OffsetAndMetadata> committableOffsets = new HashMap<>();
  private long commitTimeNanos = System.nanoTime();

  PollLoop(
      Consumer<byte[], byte[]> consumer,
      Function<byte[], CompletableFuture<SendResult>> sender,
      DeadLetterWriter deadLetters,
      Instant acceptGapsUntil) {
    this.consumer = consumer;
    this.sender = sender;
    this.deadLetters = deadLetters;
    this.acceptGapsUntil = acceptGapsUntil;
  }

  void pollOnce() {
    committableOffsets.putAll(pendingRecords.removeCompletedPolls(deadLetters));
    boolean isIdle = pendingRecords.getByteCount() == 0;
    if (isIdle || System.nanoTime() - commitTimeNanos >= COMMIT_INTERVAL.toNanos()) {
      commitOffsets();
    }
    // Pausing, unlike blocking, keeps the consumer in its group while the site refuses writes.
    if (pendingRecords.getByteCount() >= MAX_PENDING_BYTES) {
      consumer.pause(consumer.assignment());
    } else {
      consumer.resume(consumer.paused());
    }
    try {
      pendingRecords.addRecords(
          consumer.poll(isIdle ? COMMIT_INTERVAL : BUSY_POLL_TIMEOUT), sender);
    } catch (InvalidOffsetException e) {
      resetOffsets(e);
    }
  }

  /** Waits briefly for pending records and commits, so that the next owner repeats little. */
  void drainAndCommit() {
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    while (pendingRecords.getByteCount() > 0 && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(BUSY_POLL_TIMEOUT.toNanos());
      committableOffsets.putAll(pendingRecords.removeCompletedPolls(deadLetters));
    }
    commitOffsets();
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    LOGGER.info("Assigned partitions {}", partitions);
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    commitOffsets();
    onPartitionsLost(partitions);
  }

  @Override
  public void onPartitionsLost(Collection<TopicPartition> partitions) {
    pendingRecords.removeOffsets(partitions);
    committableOffsets.keySet().removeAll(partitions);
  }

  private void resetOffsets(InvalidOffsetException failure) {
    // If the source stops here, the other partitions should not have to repeat their records.
    drainAndCommit();
    Map<TopicPartition, OffsetAndMetadata> offsets =
        OffsetGaps.findResumeOffsets(consumer, failure, acceptGapsUntil);
    offsets.forEach(consumer::seek);
    // The commit records the acceptance, even if the partition receives no further record.
    pendingRecords.addRecords(new ConsumerRecords<>(Map.of(), offsets), sender);
  }

  private void commitOffsets() {
    commitTimeNanos = System.nanoTime();
    if (committableOffsets.isEmpty()) {
      return;
    }
    try {
      consumer.commitSync(Map.copyOf(committableOffsets), DRAIN_TIMEOUT);
      committableOffsets.clear();
    } catch (RetriableException | RebalanceInProgressException | CommitFailedException e) {
      // A missing commit only causes repeats, which the cluster deduplicates.
      LOGGER.warn("Committing offsets failed and will be retried: {}", e.getMessage());
    }
  }
}
