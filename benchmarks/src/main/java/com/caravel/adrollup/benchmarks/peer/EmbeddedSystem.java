package com.caravel.adrollup.benchmarks.peer;

import com.caravel.adrollup.benchmarks.load.ClosedLoop;
import com.caravel.adrollup.benchmarks.load.WorkloadOptions;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.NdjsonBuffer;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A SQL database in this process. It does not deduplicate, so it receives the history without
 * retries, and it receives the large batches that its documentation advises.
 */
abstract class EmbeddedSystem implements MeasuredSystem {
  static final int QUERY_TIMEOUT_SECONDS = 30;

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int HISTORY_INSERT_EVENTS = 200_000;
  private static final int MAX_LIVE_INSERT_EVENTS = 100_000;

  // Each query is parallel itself; more of them at once only add contention and memory.
  private final Semaphore queryPermits = new Semaphore(2 * CORE_COUNT, true);
  private final LongAdder generationNanos = new LongAdder();

  abstract void insertHistory(byte[] ndjson) throws IOException;

  abstract void compactHistory() throws IOException, InterruptedException;

  /** Returns the result of request as a sequence of JSON arrays, one for each row. */
  abstract String selectRows(JsonNode request) throws IOException;

  @Override
  public int getBatchSize(WorkloadOptions workload) {
    return Math.clamp(workload.eventRate / 4, 1, MAX_LIVE_INSERT_EVENTS);
  }

  @Override
  public void loadHistory(DeliveryPlan plan, long startIndex, long endIndex)
      throws IOException, InterruptedException {
    long startEvent = startIndex * plan.batchSize();
    long endEvent = Math.min(plan.generator().getEventCount(), endIndex * plan.batchSize());
    ClosedLoop.executeAll(
        Math.ceilDiv(endEvent - startEvent, HISTORY_INSERT_EVENTS),
        CORE_COUNT,
        index -> {
          long firstEvent = startEvent + index * HISTORY_INSERT_EVENTS;
          insertHistory(
              generateNdjson(
                  plan.generator(),
                  firstEvent,
                  Math.min(endEvent, firstEvent + HISTORY_INSERT_EVENTS)));
        });
    compactHistory();
  }

  @Override
  public String executeQuery(JsonNode request) throws IOException, InterruptedException {
    if (!queryPermits.tryAcquire(QUERY_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new IOException("Queued for more than %d s".formatted(QUERY_TIMEOUT_SECONDS));
    }
    try {
      return selectRows(request);
    } finally {
      queryPermits.release();
    }
  }

  @Override
  public double getCpuSeconds() {
    Duration processTime = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    return (processTime.toNanos() - generationNanos.sum()) / 1e9;
  }

  @Override
  public JsonNode parseRows(JsonNode request, String answer) throws IOException {
    return new SqlReport(request)
        .convertRows(
            Json.MAPPER.readTree(answer.lines().collect(Collectors.joining(",", "[", "]"))));
  }

  private byte[] generateNdjson(EventGenerator generator, long startEvent, long endEvent) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    NdjsonBuffer buffer = new NdjsonBuffer();
    LongStream.range(startEvent, endEvent).forEach(index -> generator.appendEvent(index, buffer));
    byte[] ndjson = buffer.toByteArray();
    generationNanos.add(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
    return ndjson;
  }
}
