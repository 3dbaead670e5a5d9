package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sums the increases of the central nodes' counters across restarts. What a process counts after
 * its last sample is lost. For one thread at a time.
 */
final class CounterSampler {
  private final TargetCluster cluster;
  private final RecordingClient client;
  private final Map<List<String>, Long> lastValuesByNodeAndName = new HashMap<>();
  private final Map<String, Long> increasesByName = new TreeMap<>();

  CounterSampler(TargetCluster cluster, RecordingClient client) {
    this.cluster = cluster;
    this.client = client;
  }

  void sampleCounters() throws IOException, InterruptedException {
    for (ClusterFile.Node node : cluster.listCentralNodes()) {
      client.fetchMetrics(node).forEach((name, value) -> addSample(node, name, value.longValue()));
    }
  }

  HistoryEntry.Counters getCounters() {
    return new HistoryEntry.Counters(increasesByName);
  }

  private void addSample(ClusterFile.Node node, String name, long value) {
    if (name.endsWith("_total")) {
      Long previous = lastValuesByNodeAndName.put(List.of(node.name(), name), value);
      increasesByName.merge(
          name, previous == null || value < previous ? value : value - previous, Long::sum);
    }
  }
}
