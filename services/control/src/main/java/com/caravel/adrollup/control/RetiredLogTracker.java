package com.caravel.adrollup.control;

import com.caravel.adrollup.log.LogProtocol;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.RetiredGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Caller;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Handler;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the heartbeats of site nodes, and keeps those of retired groups in memory. Thread-safe.
 */
final class RetiredLogTracker implements Handler<LogProtocol.Heartbeat, Empty> {
  private static final long HEARTBEAT_TIMEOUT_MS = 3 * LogProtocol.HEARTBEAT_INTERVAL_MS;

  private record NodeReport(Coverage stored, long receivedMs) {}

  private final NodeEnvironment environment;
  private final Map<String, NodeReport> reportsByNode = new HashMap<>();
  // Only grows, so that stopping or erasing a node does not end the alert.
  private final Map<String, Coverage> reportedByGroup = new HashMap<>();

  RetiredLogTracker(NodeEnvironment environment) {
    this.environment = environment;
  }

  @Override
  public synchronized CompletableFuture<Message<Empty>> handle(
      Caller caller, Message<LogProtocol.Heartbeat> request) {
    RetiredGroup group = environment.topology().findRetiredGroupOfNode(caller.nodeName());
    if (group != null) {
      Coverage stored = request.body().stored().filterByGroup(group.name());
      reportsByNode.put(
          caller.nodeName(), new NodeReport(stored, environment.clock().getMonotonicMs()));
      reportedByGroup.merge(group.name(), stored, Coverage::union);
    }
    return CompletableFuture.completedFuture(Empty.MESSAGE);
  }

  /** Returns the log of each retired group of topology, by group name. */
  synchronized Map<String, RetiredLog> getLogs(Topology topology) {
    Map<String, RetiredLog> logs = new TreeMap<>();
    long oldestMs = environment.clock().getMonotonicMs() - HEARTBEAT_TIMEOUT_MS;
    for (RetiredGroup group : topology.retiredGroups()) {
      List<String> runningNodes = new ArrayList<>();
      Coverage stored = Coverage.EMPTY;
      for (String nodeName : group.getNodeNames()) {
        NodeReport report = reportsByNode.get(nodeName);
        if (report != null && report.receivedMs() >= oldestMs) {
          runningNodes.add(nodeName);
          stored = stored.union(report.stored());
        }
      }
      Coverage uncounted =
          reportedByGroup
              .getOrDefault(group.name(), Coverage.EMPTY)
              .difference(topology.getLostCoverage())
              .union(RetiredLog.selectRecoverable(topology, stored))
              .difference(group.coverage());
      logs.put(group.name(), new RetiredLog(runningNodes, stored, uncounted));
    }
    return logs;
  }
}
