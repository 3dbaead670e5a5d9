package com.caravel.adrollup.server.query;

import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.metrics.MetricSink;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.serving.ServingService;
import com.caravel.adrollup.serving.ServingStatus;
import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.transport.EventLoop;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serving tables on central nodes. Needs the components QueryService and Replica. */
public final class ServingFeature implements Feature {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServingFeature.class);
  private static final long WARM_UP_POLL_INTERVAL_MS = 2_000;

  /** Smaller tables are scanned quickly even by the interpreter. */
  private static final long MIN_WARM_UP_TABLE_BYTES = 32 << 20;

  @Override
  public List<Setting<?>> getSettings() {
    return ServingSettings.ALL;
  }

  @Override
  public void install(NodeContext node) {
    if (node.getRole() != NodeRole.CENTRAL) {
      return;
    }
    ServingService service =
        new ServingService(
            node.getComponent(QueryService.class), node.getComponent(Replica.class)::getStoreBytes);
    node.getMetrics().addSource(sink -> addMetrics(service.fetchStatus().join(), sink));
    service.setAdvertiserZones(node.getComponent(Replica.class).getAdvertiserZones());
    node.addComponent(ServingService.class, service);
    service.start();
    scheduleWarmUp(node.getComponent(QueryService.class), service);
  }

  /** Warms the scans up once the node has tables, and the engine too if it started empty. */
  private static void scheduleWarmUp(QueryService queries, ServingService service) {
    EventLoop loop = queries.getEnvironment().loop();
    loop.schedule(
        WARM_UP_POLL_INTERVAL_MS,
        () ->
            loop.haltOnFailure(
                service
                    .fetchStatus()
                    .thenAccept(
                        status -> {
                          if (status.tableCount() == 0
                              || status.tableBytes() < MIN_WARM_UP_TABLE_BYTES) {
                            scheduleWarmUp(queries, service);
                          } else {
                            runWarmUp(queries, service);
                          }
                        })));
  }

  private static void runWarmUp(QueryService queries, ServingService service) {
    var _ =
        service
            .warmUpScans()
            .thenAccept(count -> LOGGER.info("The tables' warm-up ended after {} queries", count))
            .thenCompose(_ -> queries.warmUpEngineOnce());
  }

  private static void addMetrics(ServingStatus status, MetricSink sink) {
    sink.addGauge(
        "adrollup_serving_pending_builds",
        "Serving tables that this node has yet to build, copy or verify.",
        status.pendingCount());
    sink.addGauge(
        "adrollup_serving_tables", "Verified serving tables on this node.", status.tableCount());
    sink.addGauge(
        "adrollup_serving_bytes", "Size of the serving tables on this node.", status.tableBytes());
    sink.addCounter(
        "adrollup_serving_builds_total",
        "Serving tables that this node has built.",
        status.buildCount());
    sink.addCounter(
        "adrollup_serving_recounts_total",
        "Serving tables that this node has recounted from raw rows and found right.",
        status.recountCount());
    sink.addCounter(
        "adrollup_serving_corrupt_tables_total",
        "Serving tables that this node has deleted as corrupt or wrong.",
        status.corruptCount());
    sink.addCounter(
        "adrollup_serving_disk_refusals_total",
        "Attempts to write a serving table for which this node lacked the disk space.",
        status.diskRefusalCount());
    sink.addCounter(
        "adrollup_serving_restarts_total",
        "Attempts of reports that could not use a serving table, and started again.",
        status.routing().restartCount());
    sink.addCounter(
        "adrollup_serving_reports_without_shards_total",
        "Reports that this node has answered from serving tables, without a call to a shard.",
        status.routing().skipCount());
    sink.addCounter(
        "adrollup_serving_scans_total",
        "Scans of reports that have read this node's serving tables.",
        status.routing().scanCount());
    sink.addCounter(
        "adrollup_serving_sent_chunks_total",
        "Chunks of groups that this node has sent to the nodes that finish them.",
        status.routing().sentChunkCount());
  }
}
