package com.caravel.adrollup.benchmarks.load;

import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;

/**
 * Sends live events open-loop, and repeats each batch until it is acknowledged. Thread-safe. The
 * rate is zero until {@link #setRate} is called.
 */
public final class IngestDriver implements AutoCloseable {
  private static final int BATCHES_PER_PLAN = 64;
  private static final long MAX_PLAN_DURATION_MS = 10_000;
  private static final int MAX_EVENTS_IN_FLIGHT = 3_200_000;
  private static final int MIN_BATCHES_IN_FLIGHT = 48;
  private static final int MAX_BATCHES_IN_FLIGHT = 1_024;
  private static final long RETRY_DELAY_MS = 100;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** An acknowledged batch; attemptCount is 1 if it was never refused. */
  public record Sample(Timing timing, DeliveryPlan plan, long batchIndex, int attemptCount) {

    /** Returns the batch's events without the retries of other batches' events. */
    public List<Event> getNewEvents() {
      long startIndex = batchIndex * plan.batchSize();
      return plan.generator().getEvents(startIndex, startIndex + plan.batchSize());
    }
  }

  private final EventSink sink;
  private final Catalog catalog;
  private final int batchSize;
  private final OpenLoop loop;
  private final List<DeliveryPlan> plans = new ArrayList<>();
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
  private final LongAdder generationCpuNanos = new LongAdder();
  private long planStartMs;
  private volatile double eventsPerSecond;

  public IngestDriver(EventSink sink, Catalog catalog, int batchSize) {
    this.sink = sink;
    this.catalog = catalog;
    this.batchSize = batchSize;
    int concurrency =
        Math.clamp(MAX_EVENTS_IN_FLIGHT / batchSize, MIN_BATCHES_IN_FLIGHT, MAX_BATCHES_IN_FLIGHT);
    loop = new OpenLoop("ingest", concurrency, this::sendBatch);
  }

  /** Sets the rate of distinct events; retries add 1% to it. */
  public void setRate(double eventsPerSecond) {
    this.eventsPerSecond = eventsPerSecond;
    loop.setRate(eventsPerSecond / batchSize);
  }

  /** Stops sending and waits until every started batch is acknowledged. */
  public void drainBatches(Duration timeout) throws InterruptedException, TimeoutException {
    loop.drainOperations(timeout);
  }

  public List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  /** Returns the number of distinct events in the acknowledged batches. */
  public long getEventCount() {
    return (long) samples.size() * batchSize;
  }

  /** Returns the CPU time that generating the request bodies has taken. */
  public double getGenerationCpuSeconds() {
    return generationCpuNanos.sum() / 1e9;
  }

  @Override
  public void close() {
    loop.close();
  }

  /**
   * Sends ndjson until it is acknowledged, and returns the number of attempts.
   *
   * @throws IOException if the batch is invalid, or is still refused after timeout
   */
  public static int sendWithRetries(EventSink sink, int siteIndex, byte[] ndjson, Duration timeout)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        sink.sendBatch(siteIndex, ndjson);
        return attemptCount;
      } catch (IOException e) {
        if ((e instanceof ApiException response && !response.isRetryable())
            || Instant.now().isAfter(deadline)) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY_MS * Math.min(attemptCount, 10));
      }
    }
  }

  private void sendBatch(long index, long scheduledNanos) throws InterruptedException {
    DeliveryPlan plan = getPlan((int) (index / BATCHES_PER_PLAN));
    long batchIndex = index % BATCHES_PER_PLAN;
    long generationStartNanos = System.nanoTime();
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    byte[] ndjson = plan.toNdjson(batchIndex);
    generationCpuNanos.add(THREADS.getCurrentThreadCpuTime() - startCpuNanos);
    // Generating the body is the driver's own work, so it is not part of the latency.
    long startNanos = scheduledNanos + System.nanoTime() - generationStartNanos;
    try {
      int attemptCount =
          sendWithRetries(sink, plan.getSiteIndex(batchIndex), ndjson, Duration.ofHours(1));
      samples.add(new Sample(Timing.measureSince(startNanos), plan, batchIndex, attemptCount));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized DeliveryPlan getPlan(int planIndex) {
    while (plans.size() <= planIndex) {
      long eventCount = (long) BATCHES_PER_PLAN * batchSize;
      long durationMs = (long) Math.min(MAX_PLAN_DURATION_MS, eventCount * 1e3 / eventsPerSecond);
      // Distinct start times give the plans distinct identities.
      planStartMs = Math.max(planStartMs + 1, System.currentTimeMillis());
      plans.add(
          new DeliveryPlan(
              new EventGenerator(catalog, eventCount, planStartMs, planStartMs + durationMs),
              batchSize));
    }
    return plans.get(planIndex);
  }
}
