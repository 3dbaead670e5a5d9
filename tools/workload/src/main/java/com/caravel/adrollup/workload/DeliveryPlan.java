package com.caravel.adrollup.workload;

import com.caravel.adrollup.model.event.Event;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Divides a generator's events into requests, each a pure function of its index. Thread-safe.
 *
 * <p>A batch has batchSize new events, followed by retries: on average 1% more events, drawn from
 * itself and the 64 batches before it, most of which went to other sites.
 */
public record DeliveryPlan(EventGenerator generator, int batchSize) {
  /** The sites, which take 30, 18, 16, 14, 12 and 10% of the batches. */
  public static final List<String> SITES =
      List.of("us-east", "us-west", "eu-west", "eu-central", "ap-south", "ap-northeast");

  private static final AliasSampler SITE_SAMPLER = new AliasSampler(30, 18, 16, 14, 12, 10);
  private static final int EVENTS_PER_RETRY = 100;
  private static final long RETRY_WINDOW_BATCHES = 64;

  public DeliveryPlan {
    if (batchSize < 1) {
      throw new IllegalArgumentException("batchSize=%d must be positive".formatted(batchSize));
    }
  }

  public long getBatchCount() {
    return Math.ceilDiv(generator.getEventCount(), batchSize);
  }

  /** Returns the index in {@link #SITES} of the site that receives the batch. */
  public int getSiteIndex(long batchIndex) {
    return SITE_SAMPLER.sampleIndex(
        new IndexedRandom(generator.getSequenceSeed() + 1, batchIndex).nextLong());
  }

  /** Returns the number of events in the batch that are not retries. */
  public int getNewEventCount(long batchIndex) {
    long startIndex = Objects.checkIndex(batchIndex, getBatchCount()) * batchSize;
    return (int) Math.min(batchSize, generator.getEventCount() - startIndex);
  }

  /** Returns the generator indexes of the batch's events, retries included. */
  public long[] getEventIndexes(long batchIndex) {
    IndexedRandom random = new IndexedRandom(generator.getSequenceSeed() + 2, batchIndex);
    int newCount = getNewEventCount(batchIndex);
    int retryCount = (newCount + random.nextInt(EVENTS_PER_RETRY)) / EVENTS_PER_RETRY;
    long startIndex = batchIndex * batchSize;
    long windowStart = Math.max(0, startIndex - RETRY_WINDOW_BATCHES * batchSize);
    long[] indexes = new long[newCount + retryCount];
    Arrays.setAll(
        indexes,
        offset ->
            offset < newCount
                ? startIndex + offset
                : random.nextLong(windowStart, startIndex + newCount));
    return indexes;
  }

  public List<Event> getEvents(long batchIndex) {
    return Arrays.stream(getEventIndexes(batchIndex)).mapToObj(generator::getEvent).toList();
  }

  /** Appends the batch to target as NDJSON. */
  public void appendBatch(long batchIndex, NdjsonBuffer target) {
    for (long index : getEventIndexes(batchIndex)) {
      generator.appendEvent(index, target);
    }
  }

  /** Returns the batch as an NDJSON request body. */
  public byte[] toNdjson(long batchIndex) {
    return NdjsonBuffer.createBytes(buffer -> appendBatch(batchIndex, buffer));
  }
}
