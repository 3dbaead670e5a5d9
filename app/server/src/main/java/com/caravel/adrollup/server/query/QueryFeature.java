package com.caravel.adrollup.server.query;

import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.metadata.catalog.CurrencyHistory;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.QueryStatus;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.replica.ReplicaStatus;
import com.caravel.adrollup.server.metrics.MetricSink;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.MemoryBudget;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Interactive reports on central nodes. Adds the components QueryService, {@link ReportRequests}
 * and {@link ResponseMemory}.
 */
public final class QueryFeature implements Feature {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryFeature.class);
  private static final long WARM_UP_POLL_INTERVAL_MS = 50;

  /** Even interpreted code scans a smaller replica quickly. */
  private static final long MIN_WARM_UP_EVENT_COUNT = 500_000;

  private static final long LATE_WARM_UP_POLL_INTERVAL_MS = 5_000;

  /** A late warm-up competes with the first load, so it waits until reports can be large. */
  private static final long MIN_LATE_WARM_UP_EVENT_COUNT = 10_000_000;

  @Override
  public List<Setting<?>> getSettings() {
    return QuerySettings.ALL;
  }

  @Override
  public void install(NodeContext node) {
    if (node.getRole() != NodeRole.CENTRAL) {
      return;
    }
    QueryService service =
        new QueryService(node.getEnvironment(), node.getComponent(Replica.class)::pinSnapshot);
    ResponseMemory responseMemory = new ResponseMemory(MemoryBudget.RESPONSES.getBytes());
    node.addComponent(QueryService.class, service);
    node.addComponent(ResponseMemory.class, responseMemory);
    ReportRequests requests =
        new ReportRequests(
            node.getComponent(AdvertiserCatalog.class),
            node.getComponent(CurrencyHistory.class),
            node.getEnvironment(),
            responseMemory);
    node.addComponent(ReportRequests.class, requests);
    new QueryRoutes(service, responseMemory, requests).addRoutes(node.getRouter());
    node.addStatusSection("query", () -> service.fetchStatus().join());
    node.getMetrics().addSource(sink -> addMetrics(service.fetchStatus().join(), sink));
    service.setSlowCheck(node.getComponent(Replica.class).getHealth()::isSlow);
    // Otherwise queries would arrive between the end of the catch-up and the next poll.
    service.setWarmingUp(true);
    scheduleWarmUp(node.getEnvironment().loop(), node.getComponent(Replica.class), service);
  }

  private static void scheduleWarmUp(EventLoop loop, Replica replica, QueryService service) {
    loop.schedule(
        WARM_UP_POLL_INTERVAL_MS,
        () -> {
          ReplicaStatus status = replica.getStatus();
          if (!status.answering()) {
            scheduleWarmUp(loop, replica, service);
          } else if (status.getStoredEventCount() >= MIN_WARM_UP_EVENT_COUNT) {
            var _ =
                service
                    .warmUpEngine()
                    .whenComplete(
                        (count, failure) ->
                            LOGGER.info(
                                "The engine's warm-up ended after {}",
                                failure == null ? count + " queries" : failure.toString()));
          } else {
            service.setWarmingUp(false);
            scheduleLateWarmUp(loop, replica, service);
          }
        });
  }

  /**
   * Warms up a node that started empty. With several shards, {@link ServingFeature} does that once
   * the node has tables, which a single shard may never get.
   */
  private static void scheduleLateWarmUp(EventLoop loop, Replica replica, QueryService service) {
    loop.schedule(
        LATE_WARM_UP_POLL_INTERVAL_MS,
        () -> {
          if (replica.getStatus().getStoredEventCount() < MIN_LATE_WARM_UP_EVENT_COUNT) {
            scheduleLateWarmUp(loop, replica, service);
          } else if (service.getEnvironment().topology().getActiveShards().size() == 1) {
            var _ = service.warmUpEngineOnce();
          }
        });
  }

  private static void addMetrics(QueryStatus status, MetricSink sink) {
    status
        .countsByOutcome()
        .forEach(
            (outcome, count) ->
                sink.addCounter(
                    "adrollup_queries_total",
                    "Queries that this node has coordinated.",
                    count,
                    "outcome",
                    outcome.toString()));
    sink.addGauge(
        "adrollup_running_queries",
        "Queries that this node is coordinating.",
        status.runningQueryCount());
    sink.addGauge(
        "adrollup_query_sessions",
        "Queries that are reading this node's replica.",
        status.sessionCount());
    sink.addCounter(
        "adrollup_query_hedges_total",
        "Shard calls also sent to another replica.",
        status.hedgeCount());
    sink.addCounter(
        "adrollup_query_failovers_total",
        "Shard calls sent to another replica after a failure or refusal.",
        status.failoverCount());
    sink.addCounter(
        "adrollup_striped_queries_total",
        "Attempts of large reports that divided their days among the replicas.",
        status.stripedCount());
    sink.addCounter(
        "adrollup_delegated_merges_total",
        "Ranges of groups that the shards' nodes have merged for this coordinator.",
        status.delegatedMergeCount());
    sink.addCounter(
        "adrollup_forwarded_queries_total",
        "Reports that another node has merged because this one was slow.",
        status.forwardedCount());
    sink.addGauge(
        "adrollup_query_slowdown",
        "How many times longer this node takes for a shard call than the other shards' nodes.",
        status.slowdown());
    for (QueryStatus.QueueStatus queue : status.queues()) {
      String label = queue.queryClass().toString();
      sink.addGauge(
          "adrollup_query_tasks_queued",
          "Shard tasks that wait for a slot.",
          queue.queuedCount(),
          "class",
          label);
      sink.addGauge(
          "adrollup_query_tasks_running",
          "Shard tasks that have started.",
          queue.runningCount(),
          "class",
          label);
    }
  }
}
