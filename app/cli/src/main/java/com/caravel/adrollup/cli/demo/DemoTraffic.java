package com.caravel.adrollup.cli.demo;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Sends generated events to the sites of a local cluster. */
final class DemoTraffic implements AutoCloseable {
  static final Duration HISTORY_LENGTH = Duration.ofDays(35);

  private static final int HISTORY_BATCH_SIZE = 5_000;
  private static final int LIVE_BATCH_SIZE = 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Catalog catalog;
  private final List<ApiClient> siteClients = new ArrayList<>();

  DemoTraffic(Catalog catalog, ClusterFile cluster) throws IOException {
    this.catalog = catalog;
    for (String site :
        cluster.getNodes(NodeRole.SITE).stream().map(ClusterFile.Node::site).distinct().toList()) {
      siteClients.add(
          new ApiClient(
              cluster.createConnection(
                  node -> Objects.equals(node.site(), site), cluster.tokens().backfill()),
              TIMEOUT,
              TIMEOUT));
    }
  }

  /** Sends eventCount events that span the history up to now. */
  void sendHistory(long eventCount) throws IOException, InterruptedException {
    long nowMs = System.currentTimeMillis();
    DeliveryPlan plan =
        new DeliveryPlan(
            new EventGenerator(catalog, eventCount, nowMs - HISTORY_LENGTH.toMillis(), nowMs),
            HISTORY_BATCH_SIZE);
    for (long index = 0; index < plan.getBatchCount(); index++) {
      sendBatch(plan, index);
      System.err.printf(
          "\rLoading %,d events of history: %d%%",
          eventCount, 100 * (index + 1) / plan.getBatchCount());
    }
    System.err.println();
  }

  /** Sends events as their times arrive, for duration. */
  void sendLiveEvents(double eventsPerSecond, Duration duration)
      throws IOException, InterruptedException {
    long nowMs = System.currentTimeMillis();
    long eventCount = (long) Math.ceil(eventsPerSecond * duration.toMillis() / 1000);
    if (eventCount == 0) {
      return;
    }
    int batchSize = Math.max(LIVE_BATCH_SIZE, (int) (eventsPerSecond / siteClients.size()));
    DeliveryPlan plan =
        new DeliveryPlan(
            new EventGenerator(catalog, eventCount, nowMs, nowMs + duration.toMillis()), batchSize);
    for (long index = 0; index < plan.getBatchCount(); index++) {
      TimeUnit.MILLISECONDS.sleep(
          plan.generator().getArrivalTimeMs(index * batchSize) - System.currentTimeMillis());
      sendBatch(plan, index);
    }
  }

  @Override
  public void close() {
    siteClients.forEach(ApiClient::close);
  }

  private void sendBatch(DeliveryPlan plan, long index) throws IOException, InterruptedException {
    siteClients
        .get(plan.getSiteIndex(index) % siteClients.size())
        .sendRequest(
            ApiRequest.of("POST", "/v1/events")
                .withBody("application/x-ndjson", plan.toNdjson(index))
                .asIdempotent());
  }
}
