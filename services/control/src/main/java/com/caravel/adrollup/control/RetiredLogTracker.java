package com.caravel.adrollup.control;

import com.caravel.adrollup.log.LogProtocol;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.RetiredGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Caller;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Handler;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.StateFileWriter;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the heartbeats of site nodes, and stores what the nodes of retired groups report.
 * Thread-safe.
 */
final class RetiredLogTracker implements Handler<LogProtocol.Heartbeat, Empty> {
  private static final long HEARTBEAT_TIMEOUT_MS = 3 * LogProtocol.HEARTBEAT_INTERVAL_MS;
  private static final Logger LOGGER = LoggerFactory.getLogger(RetiredLogTracker.class);
  private static final StateFile<Reported> FILE =
      new StateFile<>("retired-logs", 1, Reported.class);

  private record Reported(Coverage batches) {}

  private record NodeReport(Coverage stored, long receivedMs) {}

  private final NodeEnvironment environment;
  private final StateFileWriter<Reported> writer;
  private final Map<String, NodeReport> reportsByNode = new HashMap<>();
  // Only grows, so that stopping or erasing a node does not end the alert.
  private Coverage reported = Coverage.EMPTY;

  RetiredLogTracker(NodeEnvironment environment) {
    this.environment = environment;
    writer = new StateFileWriter<>(environment, FILE);
  }

  /** Reads the stored reports, and then serves heartbeats. */
  CompletableFuture<Void> start() {
    return environment
        .loop()
        .offload(WorkerPool.DISK, this::readReported)
        .thenAccept(
            batches -> {
              synchronized (this) {
                reported = batches;
              }
              environment.rpc().register(LogProtocol.HEARTBEAT, this);
            });
  }

  private Coverage readReported() throws IOException {
    try {
      Reported stored = FILE.read(environment.disk());
      return stored == null ? Coverage.EMPTY : stored.batches();
    } catch (CorruptFileException e) {
      LOGGER.warn("Discarding this node's copy of the retired groups' reports: {}", e.getMessage());
      return Coverage.EMPTY;
    }
  }

  @Override
  public synchronized CompletableFuture<Message<Empty>> handle(
      Caller caller, Message<LogProtocol.Heartbeat> request) {
    RetiredGroup group = environment.topology().findRetiredGroupOfNode(caller.nodeName());
    if (group != null) {
      Coverage stored = request.body().stored().filterByGroup(group.name());
      reportsByNode.put(
          caller.nodeName(), new NodeReport(stored, environment.clock().getMonotonicMs()));
      if (!reported.containsAll(stored)) {
        reported = reported.union(stored);
        writer.writeValue(new Reported(reported));
      }
    }
    writer.writePending();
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
          reported
              .filterByGroup(group.name())
              .difference(topology.getLostCoverage())
              .union(RetiredLog.selectRecoverable(topology, stored))
              .difference(group.coverage());
      logs.put(group.name(), new RetiredLog(runningNodes, stored, uncounted));
    }
    return logs;
  }
}
