package com.caravel.adrollup.benchmarks.load;

import java.util.List;
import java.util.stream.DoubleStream;

/** The {@code /metrics} pages of several nodes. */
public record ClusterMetrics(List<String> pages) {
  /** Sums a metric over nodes and labels; series is a name, with or without its labels. */
  public double getSum(String series) {
    return getValues(series).sum();
  }

  public double getMax(String series) {
    return getValues(series).max().orElse(Double.NaN);
  }

  public double getCpuSeconds() {
    return getSum("process_cpu_seconds_total");
  }

  /** Returns one replica's bytes per event; kind is raw, dictionary, filter or rollup. */
  public double getBytesPerEvent(String kind) {
    return getSum("adrollup_store_bytes{kind=\"%s\"}".formatted(kind))
        / getSum("adrollup_stored_events");
  }

  /** Returns the central nodes' gauges that show whether folding and compaction keep up. */
  public String describeReplicas() {
    return "replica maxima: lag %.1f s, %,.0f events, %,.0f unflushed, %.0f segments, %.0f jobs, heap %.0f MB"
        .formatted(
            getMax("adrollup_watermark_lag_seconds"),
            getMax("adrollup_stored_events"),
            getMax("adrollup_store_unflushed_rows"),
            getMax("adrollup_store_segments"),
            getMax("adrollup_store_running_jobs"),
            getMax("jvm_memory_used_bytes") / 1e6);
  }

  private DoubleStream getValues(String series) {
    return pages.stream()
        .flatMap(String::lines)
        .filter(line -> line.startsWith(series + " ") || line.startsWith(series + "{"))
        .map(line -> line.substring(line.lastIndexOf(' ') + 1).replace("Inf", "Infinity"))
        .mapToDouble(Double::parseDouble);
  }
}
