package com.caravel.adrollup.server.metrics;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Map;
import java.util.TreeMap;

/** Collects the samples of one scrape. Labels are alternating names and values. */
public final class MetricSink {
  private static final String COUNTER_SUFFIX = "_total";

  private final Map<String, GaugeSnapshot.Builder> gauges = new TreeMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new TreeMap<>();

  MetricSink() {}

  /**
   * Adds a sample of a value that may fall. The name is complete, such as {@code adrollup_ready}.
   */
  public void addGauge(String name, String help, Number value, String... labels) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(Labels.of(labels))
                .value(value.doubleValue())
                .build());
  }

  /** Adds a gauge sample that is 1 for true and 0 for false. */
  public void addFlag(String name, String help, boolean value, String... labels) {
    addGauge(name, help, value ? 1 : 0, labels);
  }

  /** Adds a sample of a count since the process started. The name ends in {@code _total}. */
  public void addCounter(String name, String help, Number value, String... labels) {
    if (!name.endsWith(COUNTER_SUFFIX)) {
      throw new IllegalArgumentException(
          "Counter name=%s does not end in %s".formatted(name, COUNTER_SUFFIX));
    }
    counters
        .computeIfAbsent(
            name,
            _ ->
                CounterSnapshot.builder()
                    .name(name.substring(0, name.length() - COUNTER_SUFFIX.length()))
                    .help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder()
                .labels(Labels.of(labels))
                .value(value.doubleValue())
                .build());
  }

  MetricSnapshots toSnapshots() {
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
    return snapshots.build();
  }
}
