package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.log.Inventory;
import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.mirror.DiskRegistry;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.GroupState;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Timer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The batches that the site nodes retain, and readers of them. Not thread-safe; methods block. */
final class SiteLogs {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteLogs.class);

  /** Any two nodes of a group hold every acknowledged batch. */
  private static final int QUORUM = 2;

  /** Allows for a new connection over a slow link. */
  private static final long MIN_TIMEOUT_MS = 2_000;

  /** While a statement waits, this is also the wait for a node whose last request has timed out. */
  private static final long CHECK_INTERVAL_MS = 250;

  /** The same wait for a position, which decides whether a statement lists a site as cut off. */
  private static final long REPEATED_POSITION_TIMEOUT_MS = 1_000;

  private record Response(String siteNode, @Nullable Inventory inventory) {}

  /** The batches contain all that the groups, except cutOffGroups, have acknowledged. */
  record Position(Coverage batches, List<SiteGroup> cutOffGroups) {}

  private final NodeEnvironment environment;
  private final FailureDetector detector;
  private final List<SiteGroup> groups;
  private final List<SiteGroup> reportedGroups;
  private final long timeoutMs;
  private final LogClient logClient;

  /** The inventories of the nodes that have not failed, the first to answer first. */
  private final Map<String, Inventory> inventoriesByNode = new LinkedHashMap<>();

  private final Set<String> requestedNodes = new HashSet<>();
  private final BlockingQueue<Response> responses = new LinkedBlockingQueue<>();
  private int responseCount;
  private boolean fetchesPosition;

  SiteLogs(NodeEnvironment environment, FailureDetector detector, long timeoutMs) {
    this.detector = detector;
    this.environment = environment;
    this.timeoutMs = Math.max(timeoutMs, MIN_TIMEOUT_MS);
    Topology topology = environment.topology();
    groups =
        topology.groups().stream()
            .filter(group -> group.state() != GroupState.PROVISIONING)
            .toList();
    reportedGroups = topology.getReportedGroups();
    logClient = new LogClient(environment.rpc());
  }

  /**
   * Waits until the inventories contain batches, or until every node of their groups has answered
   * or failed.
   */
  void locateBatches(Coverage batches) throws InterruptedException {
    fetchInventories(
        group -> !batches.filterByGroup(group).isEmpty(),
        () -> getRetainedCoverage().containsAll(batches));
  }

  /**
   * Returns the groups whose names groupFilter accepts, and of which fewer than two nodes answer.
   */
  List<SiteGroup> findUnreachableGroups(Predicate<String> groupFilter) throws InterruptedException {
    Predicate<SiteGroup> isUnreachable =
        group -> groupFilter.test(group.name()) && listInventories(group).size() < QUORUM;
    fetchInventories(groupFilter, () -> reportedGroups.stream().noneMatch(isUnreachable));
    return reportedGroups.stream().filter(isUnreachable).toList();
  }

  /**
   * Returns the position of the logs at the first request of this instance. It depends on no clock.
   *
   * @throws ServiceException UNAVAILABLE if two nodes of a group answer, but may lack batches
   */
  Position fetchPosition(DiskRegistry disks) throws InterruptedException {
    fetchesPosition = true;
    Map<String, Boolean> completenessByNode = new HashMap<>();
    Predicate<SiteGroup> hasQuorum =
        group ->
            group.nodes().stream()
                    .filter(node -> completenessByNode.getOrDefault(node, false))
                    .count()
                >= QUORUM;
    groups.stream().flatMap(group -> group.nodes().stream()).forEach(this::requestInventory);
    while (responseCount < requestedNodes.size() && !reportedGroups.stream().allMatch(hasQuorum)) {
      Response response = takeResponse();
      Inventory inventory = response.inventory();
      if (inventory != null) {
        completenessByNode.put(
            response.siteNode(),
            Futures.await(
                CompletableFuture.supplyAsync(
                    () -> {
                      disks.addInventory(inventory);
                      return inventory.caughtUp() && disks.isTrusted(inventory);
                    },
                    environment.loop())));
      }
    }
    Coverage batches = Coverage.EMPTY;
    List<SiteGroup> cutOffGroups = new ArrayList<>();
    for (SiteGroup group : reportedGroups) {
      List<Inventory> inventories = listInventories(group);
      if (inventories.size() < QUORUM) {
        cutOffGroups.add(group);
      } else if (hasQuorum.test(group)) {
        batches = inventories.stream().map(Inventory::getCoverage).reduce(batches, Coverage::union);
      } else {
        throw ServiceException.unavailable(
            Completeness.WATERMARK_NOT_REACHED,
            "Fewer than two nodes of group=%s have caught up on a trusted disk"
                .formatted(group.name()),
            MIN_TIMEOUT_MS);
      }
    }
    return new Position(batches.difference(environment.topology().getLostCoverage()), cutOffGroups);
  }

  Coverage getRetainedCoverage() {
    return inventoriesByNode.values().stream()
        .map(Inventory::stored)
        .reduce(Coverage.EMPTY, Coverage::union);
  }

  /**
   * Returns the part of located batches that only a node which did not answer can have. What is
   * neither retained nor unreachable is deleted.
   */
  Coverage selectUnreachable(Coverage batches) {
    Coverage missing = batches.difference(getRetainedCoverage());
    Coverage unreachable = Coverage.EMPTY;
    for (SiteGroup group : groups) {
      List<Inventory> inventories = listInventories(group);
      Coverage groupBatches = missing.filterByGroup(group.name());
      if (inventories.size() < QUORUM) {
        unreachable = unreachable.union(groupBatches);
      } else if (inventories.size() < group.nodes().size()) {
        unreachable =
            unreachable.union(
                inventories.stream()
                    .map(Inventory::released)
                    .reduce(groupBatches, Coverage::difference));
      }
    }
    return unreachable;
  }

  /** Opens a reader of the retained part of batches. A node whose read fails is not used again. */
  LogMerger openReader(Coverage batches) {
    LogMerger reader = new LogMerger(environment, detector, logClient, this::recordFailure);
    assignBatches(batches).forEach(reader::addRanges);
    return reader;
  }

  /** Divides the retained part of batches among the nodes that have it. */
  Map<String, Coverage> assignBatches(Coverage batches) {
    Map<String, Coverage> batchesByNode = new LinkedHashMap<>();
    Coverage unassigned = batches;
    for (var entry : inventoriesByNode.entrySet()) {
      batchesByNode.put(entry.getKey(), unassigned.intersection(entry.getValue().stored()));
      unassigned = unassigned.difference(entry.getValue().stored());
    }
    return batchesByNode;
  }

  int getFailureCount() {
    return responseCount - inventoriesByNode.size();
  }

  private void fetchInventories(Predicate<String> groupFilter, BooleanSupplier isSufficient)
      throws InterruptedException {
    groups.stream()
        .filter(group -> groupFilter.test(group.name()))
        .flatMap(group -> group.nodes().stream())
        .forEach(this::requestInventory);
    while (responseCount < requestedNodes.size() && !isSufficient.getAsBoolean()) {
      var _ = takeResponse();
    }
  }

  private Response takeResponse() throws InterruptedException {
    Response response = responses.take();
    responseCount++;
    if (response.inventory() != null) {
      inventoriesByNode.put(response.siteNode(), response.inventory());
    }
    return response;
  }

  private void requestInventory(String siteNode) {
    if (requestedNodes.add(siteNode)) {
      var _ =
          Futures.composeOn(environment.loop(), () -> fetchInventory(siteNode))
              .whenComplete((inventory, _) -> responses.add(new Response(siteNode, inventory)));
    }
  }

  /** The request continues after a shortened wait, so that a late answer restores the timeout. */
  private CompletableFuture<Inventory> fetchInventory(String siteNode) {
    CompletableFuture<Inventory> result =
        logClient
            .getInventory(siteNode, timeoutMs)
            .whenComplete(
                (_, failure) ->
                    detector.recordSiteResponse(
                        siteNode,
                        failure != null && Futures.unwrap(failure) instanceof TimeoutException))
            .copy();
    scheduleTimeoutCheck(siteNode, result, CHECK_INTERVAL_MS);
    return result;
  }

  private void scheduleTimeoutCheck(String siteNode, CompletableFuture<?> result, long elapsedMs) {
    Runnable check =
        () -> {
          boolean hasTimedOut = detector.hasSiteNodeTimedOut(siteNode);
          if (fetchesPosition
              ? hasTimedOut && elapsedMs >= REPEATED_POSITION_TIMEOUT_MS
              : detector.isStatementWaiting()
                  && (hasTimedOut || elapsedMs >= StatementGate.SITE_TIMEOUT_MS)) {
            result.completeExceptionally(new TimeoutException("node=" + siteNode));
          } else {
            scheduleTimeoutCheck(siteNode, result, elapsedMs + CHECK_INTERVAL_MS);
          }
        };
    Timer timer = environment.loop().schedule(CHECK_INTERVAL_MS, check);
    var _ = result.whenComplete((_, _) -> timer.cancel());
  }

  private List<Inventory> listInventories(SiteGroup group) {
    return group.nodes().stream()
        .flatMap(node -> Stream.ofNullable(inventoriesByNode.get(node)))
        .toList();
  }

  private void recordFailure(String siteNode, RuntimeException failure) {
    LOGGER.warn("The log audit continues without node={}: {}", siteNode, failure.getMessage());
    inventoriesByNode.remove(siteNode);
  }
}
