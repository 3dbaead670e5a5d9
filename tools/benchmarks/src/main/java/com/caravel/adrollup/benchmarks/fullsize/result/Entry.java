package com.caravel.adrollup.benchmarks.fullsize.result;

import com.caravel.adrollup.benchmarks.fullsize.plan.Deployment;
import com.caravel.adrollup.benchmarks.fullsize.plan.Fault;
import com.caravel.adrollup.benchmarks.fullsize.plan.Phase;
import com.caravel.adrollup.benchmarks.fullsize.plan.Plan;
import com.caravel.adrollup.workload.QueryClass;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One line of a machine's result file. Times are epoch milliseconds by that machine's clock. */
public sealed interface Entry {
  /** The first entry, from which the summary rebuilds the schedule. */
  record Header(int machineIndex, long startMs, int coreCount, Deployment deployment, Plan plan)
      implements Entry {}

  /**
   * The machine and its node during the durationMs before timeMs. Zero values are omitted.
   *
   * @param increases the growth of the node's counters, and of the series named here
   * @param gauges the node's gauges, or null if it did not answer
   */
  record Sample(
      long timeMs,
      long durationMs,
      Map<String, Long> increases,
      @Nullable Map<String, Double> gauges)
      implements Entry {
    /** Prefixes the machine's CPU milliseconds by state. */
    public static final String CPU_PREFIX = "cpu.";

    /** Prefixes the node's CPU milliseconds by thread group. */
    public static final String THREAD_PREFIX = "thread.";

    /** Prefixes the milliseconds for which a thread group was runnable without a core. */
    public static final String RUN_QUEUE_PREFIX = "run_queue.";

    /** Prefixes the age in seconds of a replica's watermark, by site. */
    public static final String LAG_PREFIX = "lag.";

    public static final String NODE_CPU_MS = "node_cpu_ms";
    public static final String DRIVER_CPU_MS = "driver_cpu_ms";
    public static final String NETWORK_SENT_BYTES = "network_sent_bytes";
    public static final String DISK_READ_BYTES = "disk_read_bytes";
    public static final String DISK_WRITTEN_BYTES = "disk_written_bytes";
    public static final String DISK_FREE_MIB = "disk_free_mib";

    /** Returns NaN if the node did not answer or has no such gauge, or if that was zero. */
    public double getGauge(String name) {
      return gauges == null ? Double.NaN : gauges.getOrDefault(name, Double.NaN);
    }

    /** Returns the largest lag in seconds among the sites, or NaN if the node gave none. */
    public double getMaxLag() {
      return gauges == null
          ? Double.NaN
          : gauges.entrySet().stream()
              .filter(gauge -> gauge.getKey().startsWith(LAG_PREFIX))
              .mapToDouble(Map.Entry::getValue)
              .max()
              .orElse(Double.NaN);
    }
  }

  /** By timeMs, the sites had acknowledged this machine's batches before endBatchIndex. */
  record Progress(int streamIndex, long timeMs, long endBatchIndex) implements Entry {
    public static final long COMPLETE = Long.MAX_VALUE;
  }

  /**
   * The requests that the machine sent for one stream.
   *
   * @param latencies from a live batch's scheduled time, or a bulk batch's first attempt
   * @param delays from a live batch's scheduled time to its first attempt
   * @param errorCounts the failed attempts, by error code
   */
  record Ingest(
      int streamIndex,
      long eventCount,
      Histogram latencies,
      Histogram delays,
      Map<String, Long> errorCounts)
      implements Entry {}

  record ProbeSaved(long timeMs, int id) implements Entry {}

  /** The probes that an answer, received at timeMs, was the first to count. */
  record ProbesVisible(long timeMs, List<Integer> ids) implements Entry {}

  /** How a report ended. */
  enum Outcome {
    ANSWERED,
    PARTIAL,
    /** Status 429. */
    REFUSED,
    /** Any other error status, or a broken connection. */
    FAILED,
    /** No response in time, or {@code query_timeout}. */
    TIMEOUT;

    public boolean hasRows() {
      return this == ANSWERED || this == PARTIAL;
    }

    public boolean isMiss(Phase phase) {
      return !hasRows() || (this == PARTIAL && !phase.allowsPartial());
    }
  }

  /** isHealthy is false if a fault of the plan affected the coordinator. */
  record Category(
      QueryClass queryClass, boolean isLargeAdvertiser, boolean isHealthy, Outcome outcome) {
    public String getLabel() {
      return (isLargeAdvertiser ? "large " : "")
          + queryClass.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  record Latencies(Category category, Histogram histogram) {}

  /** detail is the answer's {@code stats}, or the error. */
  record SlowReport(
      long scheduledMs,
      long latencyMs,
      Category category,
      String coordinator,
      JsonNode request,
      String detail) {}

  /**
   * The reports that the machine sent in one phase.
   *
   * @param delays from the scheduled time to the first attempt
   * @param misses the first miss with each error code
   * @param missesBySecond by the second of the phase in which they were scheduled
   */
  record Reports(
      int phaseIndex,
      List<Latencies> latencies,
      Histogram delays,
      List<SlowReport> slowest,
      List<SlowReport> misses,
      Map<String, Long> missesByCode,
      Map<String, Long> missesByCoordinator,
      Map<Long, Long> missesBySecond,
      Map<String, Long> scanCounts)
      implements Entry {
    /** The key in scanCounts of the answers that read serving tables. Others are of stats. */
    public static final String TABLE_READERS = "table_readers";
  }

  /** An answer to check, received at timeMs. A final one must count every event of the plan. */
  record Answer(long timeMs, boolean isFinal, JsonNode request, JsonNode response)
      implements Entry {
    public static final int FINAL_COUNT = 2;
  }

  /** A request for a statement. errorCode is null if the statement was created. */
  record Statement(long sentMs, long receivedMs, @Nullable String errorCode) implements Entry {}

  /** A process fault as applied; factor is the elapsed time over the node's running time. */
  record AppliedFault(int phaseIndex, Fault.Kind kind, long startMs, long endMs, double factor)
      implements Entry {}

  /** The node exited without a fault of the plan. */
  record Crash(long timeMs, int exitCode) implements Entry {}

  record Count(long count, String text) {}

  /** One example of each of the most frequent warnings and errors in the node's log. */
  record Warnings(int phaseIndex, List<Count> lines) implements Entry {
    private static final Pattern VARIABLE_TEXT =
        Pattern.compile("\"(time|node)\":\"[^\"]*\"|[0-9a-f]*\\d[0-9a-f]*");
    private static final int KIND_LENGTH = 100;

    /** Returns the same text for log lines that start alike, apart from numbers and node. */
    public static String getKind(String line) {
      String text = VARIABLE_TEXT.matcher(line).replaceAll("");
      return text.substring(0, Math.min(text.length(), KIND_LENGTH));
    }
  }

  /**
   * The execution samples of one thread group.
   *
   * @param selfMethods by the method at the top of the stack
   * @param totalMethods by each of the product's methods on the stack
   */
  record Profile(
      int phaseIndex,
      String threadGroup,
      long sampleCount,
      List<Count> selfMethods,
      List<Count> totalMethods,
      List<Count> stacks)
      implements Entry {}

  /** The last entry of a command that ran to its end. */
  record End(long timeMs, long droppedEntryCount) implements Entry {}
}
