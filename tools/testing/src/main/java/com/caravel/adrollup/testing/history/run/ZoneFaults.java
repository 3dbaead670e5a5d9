package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Takes one zone of a local cluster away after another, and records each outage. */
final class ZoneFaults {
  private enum FaultKind {
    CUT,
    PAUSE,
    KILL,
    DESTROY
  }

  /** Exceeds the longest pause that the check allows, so that a pause until the end fails it. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(35);

  private static final Duration HEALTHY_DURATION = Duration.ofSeconds(10);

  private final ClusterDriver cluster;
  private final RecordingClient client;
  private final HistoryFile history;

  ZoneFaults(ClusterDriver cluster, RecordingClient client, HistoryFile history) {
    this.cluster = cluster;
    this.client = client;
    this.history = history;
  }

  /** Injects each kind of fault once. The first and the last hit the first voter's zone. */
  void injectFaults() throws IOException, InterruptedException {
    List<String> zones =
        cluster.listCentralNodes().stream()
            .map(node -> Objects.requireNonNull(node.zone()))
            .distinct()
            .toList();
    int faultCount = 0;
    Thread.sleep(HEALTHY_DURATION);
    for (FaultKind kind : FaultKind.values()) {
      injectFault(kind, zones.get(faultCount++ % zones.size()));
      Thread.sleep(HEALTHY_DURATION);
    }
  }

  private void injectFault(FaultKind kind, String zone) throws IOException, InterruptedException {
    List<ClusterFile.Node> nodes =
        cluster.listCentralNodes().stream().filter(node -> zone.equals(node.zone())).toList();
    List<String> names = TargetCluster.getNames(nodes);
    history.appendAction("ZONE " + kind, names.toString());
    switch (kind) {
      case CUT -> cluster.setLinkCut(zone, true);
      case PAUSE -> cluster.sendSignal("STOP", nodes);
      case KILL, DESTROY -> cluster.killNodes(nodes);
    }
    // The link proxy polls its conditions.
    long fromMs = System.currentTimeMillis() + (kind == FaultKind.CUT ? 1000 : 0);
    Thread.sleep(OUTAGE_DURATION);
    history.appendEntry(
        new HistoryEntry.Outage(
            kind + " " + zone, fromMs, System.currentTimeMillis(), names, kind == FaultKind.CUT));
    if (kind == FaultKind.DESTROY) {
      for (ClusterFile.Node node : nodes) {
        ClusterDriver.deleteData(node);
      }
    }
    switch (kind) {
      case CUT -> cluster.setLinkCut(zone, false);
      case PAUSE -> cluster.sendSignal("CONT", nodes);
      case KILL, DESTROY -> cluster.startNodes(nodes);
    }
    cluster.waitUntilReady(nodes, client);
    history.appendAction("recovered", names.toString());
  }
}
