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
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A SQL database in this process. It does not deduplicate, so it receives the history without
 * retries, and it receives the large batches that its documentation advises.
 */
abstract class EmbeddedSystem implements MeasuredSystem {
  static final int QUERY_TIMEOUT_SECONDS = 60;
  static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  private static final int INSERT_EVENTS = 250_000;

  private final LongAdder generationNanos = new LongAdder();

  abstract void insertHistory(byte[] ndjson) throws IOException;

  @Override
  public boolean isEmbedded() {
    return true;
  }

  @Override
  public int getBatchSize(WorkloadOptions workload) {
    return workload.getBatchSize(Math.clamp(workload.eventRate / 4, 1, INSERT_EVENTS));
  }

  @Override
  public void loadHistory(DeliveryPlan plan, long startIndex, long endIndex)
      throws IOException, InterruptedException {
    long startEvent = startIndex * plan.batchSize();
    long endEvent = Math.min(plan.generator().getEventCount(), endIndex * plan.batchSize());
    ClosedLoop.executeAll(
        Math.ceilDiv(endEvent - startEvent, INSERT_EVENTS),
        CORE_COUNT,
        index -> {
          long firstEvent = startEvent + index * INSERT_EVENTS;
          insertHistory(
              generateNdjson(
                  plan.generator(), firstEvent, Math.min(endEvent, firstEvent + INSERT_EVENTS)));
        });
  }

  @Override
  public double getCpuSeconds() {
    Duration processTime = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    return (processTime.toNanos() - generationNanos.sum()) / 1e9;
  }

  @Override
  public JsonNode parseRows(JsonNode request, String answer) throws IOException {
    return new SqlReport(request).convertRows(parseLines(answer));
  }

  /** Parses a result that has one JSON array on each line. */
  static JsonNode parseLines(String result) throws IOException {
    return Json.MAPPER.readTree(result.lines().collect(Collectors.joining(",", "[", "]")));
  }

  private byte[] generateNdjson(EventGenerator generator, long startEvent, long endEvent) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    byte[] ndjson =
        NdjsonBuffer.createBytes(
            buffer ->
                LongStream.range(startEvent, endEvent)
                    .forEach(index -> generator.appendEvent(index, buffer)));
    generationNanos.add(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
    return ndjson;
  }
}
