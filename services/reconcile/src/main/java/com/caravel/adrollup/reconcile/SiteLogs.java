package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.log.Inventory;
import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** The batches that the site nodes retain, and readers of them. Not thread-safe; methods block. */
final class SiteLogs {
  private final NodeEnvironment environment;
  private final Consumer<String> errorListener;
  private final LogClient logClient;

  /** The batches of each site node that has not failed. */
  private final Map<String, Coverage> storedByNode = new TreeMap<>();

  private final Set<String> groupsWithFailures = new HashSet<>();

  SiteLogs(NodeEnvironment environment, Consumer<String> errorListener) {
    this.environment = environment;
    this.errorListener = errorListener;
    logClient = new LogClient(environment.rpc());
  }

  void fetchInventories() throws InterruptedException {
    Map<String, CompletableFuture<Inventory>> requests = new TreeMap<>();
    for (SiteGroup group : environment.topology().getReportedGroups()) {
      for (String node : group.nodes()) {
        requests.put(
            node,
            Futures.composeOn(
                environment.loop(),
                () -> logClient.getInventory(node, ReconcileProtocol.TIMEOUT_MS)));
      }
    }
    for (var request : requests.entrySet()) {
      try {
        storedByNode.put(request.getKey(), Futures.await(request.getValue()).stored());
      } catch (ServiceException | CompletionException e) {
        recordFailure(request.getKey(), e);
      }
    }
  }

  int getNodeCount() {
    return storedByNode.size();
  }

  /** Returns the part of batches that a site may still have. */
  Coverage removeDeleted(Coverage batches) {
    return groupsWithFailures.stream()
        .map(batches::filterByGroup)
        .reduce(batches.intersection(getRetainedCoverage()), Coverage::union);
  }

  LogMerger openReader(Coverage batches) {
    LogMerger reader = new LogMerger(environment.loop(), logClient, this::recordFailure);
    Coverage unassigned = batches;
    for (var stored : storedByNode.entrySet()) {
      reader.addRanges(stored.getKey(), unassigned.intersection(stored.getValue()));
      unassigned = unassigned.difference(stored.getValue());
    }
    return reader;
  }

  Coverage getRetainedCoverage() {
    return storedByNode.values().stream().reduce(Coverage.EMPTY, Coverage::union);
  }

  /**
   * Any two nodes of a group hold every acknowledged batch, so only a second failure is an error.
   */
  private void recordFailure(String siteNode, RuntimeException failure) {
    storedByNode.remove(siteNode);
    String group = environment.topology().getGroupOfNode(siteNode).name();
    if (!groupsWithFailures.add(group)) {
      errorListener.accept(
          "The log of group=%s cannot be audited: %s".formatted(group, failure.getMessage()));
    }
  }
}
