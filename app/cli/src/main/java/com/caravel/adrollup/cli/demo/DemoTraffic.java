package com.caravel.adrollup.cli.demo;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Sends generated events to the sites of a local cluster. */
final class DemoTraffic implements AutoCloseable {
  static final Duration HISTORY_LENGTH = Duration.ofDays(35);

  private static final int HISTORY_BATCH_SIZE = 5_000;
  private static final int LIVE_BATCH_SIZE = 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final Catalog catalog;
  private final List<ApiClient> siteClients = new ArrayList<>();
  private final BitSet failingSites = new BitSet();

  DemoTraffic(Catalog catalog, ClusterFile cluster) throws IOException {
    this.catalog = catalog;
    for (String site :
        cluster.getNodes(NodeRole.SITE).stream().map(ClusterFile.Node::site).distinct().toList()) {
      siteClients.add(
          new ApiClient(
              cluster.createConnection(
                  node -> Objects.equals(node.site(), site), cluster.tokens().backfill()),
              TIMEOUT,
              Duration.ZERO));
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

  /**
   * Tries the sites in turn, as a sender should, so that stopping or starving one does not end the
   * demo. Fails once all of them have failed for {@link #TIMEOUT}.
   */
  private void sendBatch(DeliveryPlan plan, long index) throws IOException, InterruptedException {
    ApiRequest request =
        ApiRequest.of("POST", "/v1/events")
            .withBody("application/x-ndjson", plan.toNdjson(index))
            .asIdempotent();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    for (int attempt = 0; ; attempt++) {
      int siteIndex = (plan.getSiteIndex(index) + attempt) % siteClients.size();
      try {
        siteClients.get(siteIndex).sendRequest(request);
        failingSites.clear(siteIndex);
        return;
      } catch (IOException e) {
        boolean isLastSite = (attempt + 1) % siteClients.size() == 0;
        if ((e instanceof ApiException error && !error.isRetryable())
            || (isLastSite && System.nanoTime() - deadlineNanos > 0)) {
          throw e;
        }
        if (!failingSites.get(siteIndex)) {
          failingSites.set(siteIndex);
          System.err.println("A site takes no events, so they are sent again: " + e.getMessage());
        }
        Thread.sleep(isLastSite ? RETRY_INTERVAL : Duration.ZERO);
      }
    }
  }
}
