package com.caravel.adrollup.benchmarks.fullsize.machine;

import com.caravel.adrollup.benchmarks.fullsize.result.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes an {@link Entry.Sample} every two seconds, and flushes the results. Not thread-safe. */
final class Sampler {
  private static final long INTERVAL_MS = 2_000;
  private static final Duration METRICS_TIMEOUT = Duration.ofMillis(1_500);
  private static final Pattern METRIC =
      Pattern.compile("^(?:adrollup_|(?=jvm_))(\\w+)(\\{.*})? (\\S+)$", Pattern.MULTILINE);
  private static final Pattern OMITTED_METRIC =
      Pattern.compile("_bucket$|_info$|timestamp|^http_request_duration|^disk_|^ingest_token");
  private static final Pattern SERVICE_LABEL = Pattern.compile("service=\"([^\"]+)\"");
  private static final Pattern SITE_LABEL = Pattern.compile("site=\"([^\"]+)\"");

  private final MachineContext context;
  private final @Nullable NodeProcess node;
  private final Path workDirectory;
  private Map<String, Long> systemCounters = new HashMap<>();
  private Map<String, Long> nodeCounters = new HashMap<>();

  Sampler(MachineContext context, @Nullable NodeProcess node, Path workDirectory) {
    this.context = context;
    this.node = node;
    this.workDirectory = workDirectory;
  }

  /** Runs until it is interrupted. */
  void writeSamples() throws IOException, InterruptedException {
    SystemCounters.readMachine(systemCounters);
    long previousMs = System.currentTimeMillis();
    while (true) {
      long elapsedMs = System.currentTimeMillis() - context.schedule().getStartMs();
      Thread.sleep(INTERVAL_MS - Math.floorMod(elapsedMs, INTERVAL_MS));
      long timeMs = System.currentTimeMillis();
      Map<String, Long> increases = new HashMap<>();
      Map<String, Long> counters = new HashMap<>();
      SystemCounters.readMachine(counters);
      if (node != null) {
        node.findPid().ifPresent(pid -> SystemCounters.readProcess(pid, counters));
      }
      addIncreases(systemCounters, counters, increases);
      systemCounters = counters;
      Map<String, Double> gauges = node == null ? null : readMetrics(increases);
      context
          .results()
          .writeEntry(new Entry.Sample(timeMs, timeMs - previousMs, increases, gauges));
      context.results().flush();
      previousMs = timeMs;
    }
  }

  /**
   * Sums each metric over its labels, and each service's counters too. Keeps each site's watermark
   * lag.
   */
  private @Nullable Map<String, Double> readMetrics(Map<String, Long> increases) {
    NodeClient.Response response =
        context.client().fetchMetrics(context.machine(), METRICS_TIMEOUT);
    if (!response.isSuccessful()) {
      return null;
    }
    Map<String, Double> gauges = new HashMap<>();
    Map<String, Long> counters = new HashMap<>();
    for (Matcher matcher = METRIC.matcher(response.body()); matcher.find(); ) {
      String name = matcher.group(1);
      double value = Double.parseDouble(matcher.group(3).replace("Inf", "Infinity"));
      Matcher site = SITE_LABEL.matcher(Objects.requireNonNullElse(matcher.group(2), ""));
      boolean isLag = name.equals("watermark_lag_seconds");
      if ((value == 0 && !isLag) || OMITTED_METRIC.matcher(name).find()) {
        continue;
      }
      if (isLag && site.find()) {
        gauges.merge(Entry.Sample.LAG_PREFIX + site.group(1), value, Math::max);
      } else if (name.endsWith("_seconds_total")) {
        counters.merge(name.replace("_seconds_", "_ms_"), Math.round(value * 1_000), Long::sum);
      } else if (name.endsWith("_total")) {
        counters.merge(name, Math.round(value), Long::sum);
        Matcher service = SERVICE_LABEL.matcher(Objects.requireNonNullElse(matcher.group(2), ""));
        if (service.find()) {
          counters.merge(service.group(1) + "." + name, Math.round(value), Long::sum);
        }
      } else {
        gauges.merge(name, value, Double::sum);
      }
    }
    gauges.put(
        Entry.Sample.DISK_FREE_MIB, (double) (workDirectory.toFile().getUsableSpace() >> 20));
    gauges.replaceAll((_, value) -> Double.isFinite(value) ? Math.rint(value * 100) / 100 : value);
    addIncreases(nodeCounters, counters, increases);
    nodeCounters = counters;
    return gauges;
  }

  /** A counter that has decreased belongs to a restarted node, and so has started from zero. */
  private static void addIncreases(
      Map<String, Long> previous, Map<String, Long> current, Map<String, Long> increases) {
    current.forEach(
        (key, value) -> {
          long increase = value - previous.getOrDefault(key, 0L);
          if (increase < 0 && key.endsWith("_total")) {
            increase = value;
          }
          if (increase > 0) {
            int end = key.indexOf('@');
            increases.merge(end < 0 ? key : key.substring(0, end), increase, Long::sum);
          }
        });
  }
}
