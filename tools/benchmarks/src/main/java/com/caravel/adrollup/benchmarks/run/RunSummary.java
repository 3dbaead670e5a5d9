package com.caravel.adrollup.benchmarks.run;

import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.ClusterMetrics;
import com.caravel.adrollup.benchmarks.load.FreshnessDriver;
import com.caravel.adrollup.benchmarks.load.IngestDriver;
import com.caravel.adrollup.benchmarks.load.QueryDriver;
import com.caravel.adrollup.benchmarks.load.QuerySelection;
import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.model.topology.NodeRole;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;

/** The figures of a run, as lines of text. Not thread-safe. */
final class RunSummary {
  /** The metrics of all nodes at one time. */
  record Usage(long timeNanos, ClusterMetrics sites, ClusterMetrics central) {
    static Usage read(ClusterClient cluster) throws IOException, InterruptedException {
      ClusterMetrics sites = cluster.readMetrics(NodeRole.SITE);
      ClusterMetrics central = cluster.readMetrics(NodeRole.CENTRAL);
      return new Usage(System.nanoTime(), sites, central);
    }

    double getAgeSeconds() {
      return (System.nanoTime() - timeNanos) / 1e9;
    }
  }

  private final StringJoiner lines = new StringJoiner("\n");

  void addLine(String line) {
    lines.add(line);
  }

  void addUsage(String phase, long eventCount, Usage before, Usage after) {
    ClusterMetrics central = after.central();
    double siteSeconds = after.sites().getCpuSeconds() - before.sites().getCpuSeconds();
    double centralSeconds = central.getCpuSeconds() - before.central().getCpuSeconds();
    addLine(
        "%s: %.0f events per CPU second (sites %.0f s, central %.0f s)"
            .formatted(
                phase, eventCount / (siteSeconds + centralSeconds), siteSeconds, centralSeconds));
    addLine(
        "bytes per event: raw %.1f, dictionaries %.1f, filters %.1f, rollups %.1f"
            .formatted(
                central.getBytesPerEvent("raw"),
                central.getBytesPerEvent("dictionary"),
                central.getBytesPerEvent("filter"),
                central.getBytesPerEvent("rollup")));
  }

  void addQueries(List<QueryDriver.Sample> samples) {
    for (QuerySelection selection : QuerySelection.values()) {
      addLatencies(selection.getLabel(), selection.selectTimings(samples).toList());
    }
    List<String> errors =
        samples.stream().map(QueryDriver.Sample::error).filter(Objects::nonNull).toList();
    addLine(
        "refused or failed: %d %s; with those over 3 s: %d"
            .formatted(
                errors.size(),
                errors.stream().distinct().limit(3).toList(),
                samples.stream().filter(QueryDriver.Sample::isMiss).count()));
  }

  void addIngest(IngestDriver ingest, FreshnessDriver freshness, TimeWindow window) {
    List<IngestDriver.Sample> batches =
        window.selectSamples(ingest.getSamples(), IngestDriver.Sample::timing);
    addLine(
        "ingest: %.0f events/s, %d batches repeated"
            .formatted(
                window.getEventRate(ingest.getSamples()),
                batches.stream().filter(batch -> batch.attemptCount() > 1).count()));
    addLatencies("acknowledgement", batches.stream().map(IngestDriver.Sample::timing).toList());
    addLatencies(
        "freshness",
        window.selectSamples(
            freshness.getSamples().stream().map(FreshnessDriver.Sample::timing).toList(),
            Function.identity()));
  }

  @Override
  public String toString() {
    return lines.toString();
  }

  private void addLatencies(String label, List<Timing> timings) {
    addLine(
        "%s: p50 %.1f ms, p99 %.1f ms (n=%d)"
            .formatted(
                label,
                Timing.getPercentileMs(timings.stream(), 50),
                Timing.getPercentileMs(timings.stream(), 99),
                timings.size()));
  }
}
