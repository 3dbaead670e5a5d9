package com.caravel.adrollup.testing.simulation.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.export.changes.ChangeFeed;
import com.caravel.adrollup.export.changes.ChangePage;
import com.caravel.adrollup.export.changes.ChangeRequest;
import com.caravel.adrollup.export.changes.ExpiredData;
import com.caravel.adrollup.export.changes.ReadData;
import com.caravel.adrollup.export.changes.ReadExchange;
import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.cluster.CentralProcess;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the cost by advertiser and hour, which fetches only what the change feed lists. Each
 * request goes to a random central node.
 */
final class SimulatedWarehouse {
  private static final long TIMEOUT_MS = 20_000;
  private static final long RANGE_MS = Duration.ofDays(3).toMillis();

  record Pair(long advertiser, long hourStartMs) {}

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Map<CentralProcess, ChangeFeed> feedsByProcess = new HashMap<>();
  private final Map<Pair, Long> costs = new HashMap<>();
  private @Nullable String cursor;
  private int pageCount;
  private int emptyListingCount;

  SimulatedWarehouse(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    cluster.addTaskListener(this::findFeed);
    scheduleUpdate();
  }

  Map<Pair, Long> getCosts() {
    return costs;
  }

  int getPageCount() {
    return pageCount;
  }

  /** Runs until the feed lists nothing, and returns the costs of a full report. */
  Map<Pair, Long> finishUpdates() {
    emptyListingCount = 0;
    for (int second = 0; emptyListingCount < 2; second++) {
      assertThat(second).as("seconds for which the feed keeps listing pairs").isLessThan(120);
      simulation.runFor(1_000);
    }
    return simulation.await(fetchCosts(LogPosition.EMPTY));
  }

  private @Nullable ChangeFeed findFeed(SimulatedNode node) {
    return node.getCentral() == null
        ? null
        : feedsByProcess.computeIfAbsent(
            node.getCentral(),
            process ->
                new ChangeFeed(
                    Objects.requireNonNull(node.getEnvironment()),
                    process.getQueryService(),
                    ReadExchange.NONE));
  }

  private void scheduleUpdate() {
    simulation.getScheduler().schedule(simulation.getRandom().nextInt(1_500), this::runUpdate);
  }

  private void runUpdate() {
    ChangeFeed feed = findFeed(pickNode());
    if (feed == null) {
      scheduleUpdate();
      return;
    }
    var request =
        new ChangeRequest(
            cursor,
            simulation.getRandom().nextInt(1, 40),
            _ -> true,
            null,
            CompletenessRequirement.NONE,
            Map.of(),
            Set.of(),
            ExpiredData.NONE,
            ReadData.NONE);
    CompletableFuture<Runnable> update =
        feed.listChanges(request)
            .thenCompose(
                page ->
                    fetchCosts(page.position())
                        .thenApply(fetched -> () -> applyPage(page, fetched)));
    simulation.getScheduler().schedule(TIMEOUT_MS, () -> update.cancel(false));
    var _ = update.thenAccept(Runnable::run).whenComplete((_, _) -> scheduleUpdate());
  }

  private void applyPage(ChangePage page, Map<Pair, Long> fetched) {
    if (cursor == null) {
      costs.putAll(fetched);
    }
    page.advertisersByHour()
        .forEach(
            (hour, advertisers) ->
                advertisers.forEach(
                    advertiser ->
                        costs.compute(new Pair(advertiser, hour), (pair, _) -> fetched.get(pair))));
    cursor = page.cursor();
    pageCount++;
    emptyListingCount =
        page.advertisersByHour().isEmpty() && !page.hasMore() ? emptyListingCount + 1 : 0;
  }

  private CompletableFuture<Map<Pair, Long>> fetchCosts(LogPosition position) {
    CentralProcess process = pickNode().getCentral();
    if (process == null) {
      return CompletableFuture.failedFuture(new IOException("Connection refused"));
    }
    ReportQuery query =
        ReportQuery.builder(
                Simulation.START_TIME_MS - RANGE_MS, Simulation.START_TIME_MS + RANGE_MS)
            .groupBy(List.of(new DimensionKey(Dimension.ADVERTISER), TimeGrain.HOUR))
            .options(
                new ReportOptions(
                    new CompletenessRequirement(false, false, null, position), false, null, false))
            .build();
    return process
        .getQueryService()
        .execute(query)
        .thenApply(
            report ->
                report.rows().stream()
                    .collect(
                        Collectors.toMap(
                            row -> new Pair(row.getLongKey(0), row.getLongKey(1)),
                            row -> row.getLowBits(Metric.COST_MICROS))));
  }

  private SimulatedNode pickNode() {
    return cluster.pickRandom(cluster.getNodes(NodeRole.CENTRAL));
  }
}
