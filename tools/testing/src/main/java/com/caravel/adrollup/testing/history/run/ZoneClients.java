package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import com.caravel.adrollup.testing.history.record.OperationKind;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Gives each zone its own clients of billing, the catalog and open voids, and each central node a
 * client of reports. They know nothing of the faults, and so continue inside a lost zone.
 */
final class ZoneClients {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(500);
  private static final Duration REPORT_INTERVAL_PER_NODE = Duration.ofMillis(40);
  private static final Duration OPERATION_INTERVAL = Duration.ofSeconds(2);

  /** Has no events, so its voids and deletion checks change no figure. */
  private static final long UNUSED_ADVERTISER = 1;

  private final TargetCluster cluster;
  private final RecordingClient client;
  private final HistoryFile history;
  private final AtomicLong nextKey = new AtomicLong(UNUSED_ADVERTISER + 1);

  private volatile List<String> memberNames = List.of();

  private interface NodeTask {
    void run(ClusterFile.Node node) throws IOException, InterruptedException;
  }

  ZoneClients(TargetCluster cluster, RecordingClient client, HistoryFile history) {
    this.cluster = cluster;
    this.client = client;
    this.history = history;
  }

  void startClients(TaskGroup load, BooleanSupplier isActive, ReadLoad reads, BillingClient billing)
      throws IOException, InterruptedException {
    load.startTask(() -> runReportClients(isActive, reads));
    List<NodeTask> tasks =
        List.of(this::uploadCatalog, this::openVoid, this::checkDeletion, this::listDocuments);
    for (String zone :
        cluster.listCentralNodes().stream()
            .map(node -> Objects.requireNonNull(node.zone()))
            .distinct()
            .toList()) {
      load.startTask(() -> billing.billHours(zone, isActive));
      for (NodeTask task : tasks) {
        AtomicLong requestCount = new AtomicLong();
        load.repeatTask(
            OPERATION_INTERVAL,
            isActive,
            () -> task.run(cluster.getZoneNode(zone, requestCount.getAndIncrement())));
      }
    }
  }

  /** Reads every list from every central node. */
  void readFinalLists() throws IOException, InterruptedException {
    for (ClusterFile.Node node : cluster.listCentralNodes()) {
      Polling.waitUntil(node.name() + " lists its documents", () -> listDocuments(node));
    }
  }

  /** Keeps one client for each central node. The interval limits the size of the history. */
  private void runReportClients(BooleanSupplier isActive, ReadLoad reads)
      throws IOException, InterruptedException {
    try (TaskGroup clients = new TaskGroup(Integer.MAX_VALUE)) {
      for (; isActive.getAsBoolean(); Thread.sleep(REPORT_INTERVAL)) {
        List<ClusterFile.Node> nodes = cluster.listCentralNodes();
        List<String> previous = memberNames;
        memberNames = TargetCluster.getNames(nodes);
        if (!memberNames.equals(previous)) {
          history.appendEntry(new HistoryEntry.Membership(System.currentTimeMillis(), memberNames));
        }
        Duration interval =
            Collections.max(
                List.of(REPORT_INTERVAL, REPORT_INTERVAL_PER_NODE.multipliedBy(nodes.size())));
        for (ClusterFile.Node node : nodes) {
          if (!previous.contains(node.name())) {
            clients.repeatTask(
                interval,
                () -> isActive.getAsBoolean() && memberNames.contains(node.name()),
                () -> reads.readAdvertiserReport(node));
          }
        }
      }
    }
  }

  private void uploadCatalog(ClusterFile.Node node) throws IOException, InterruptedException {
    long timeMs = System.currentTimeMillis();
    String id = Long.toString(nextKey.getAndIncrement());
    String body = "{\"advertisers\": [{\"id\": %s, \"name\": \"name-%<s\"}]}".formatted(id);
    Response response = client.postJson(node, "/v1/catalog", body);
    history.appendOperation(
        OperationKind.CATALOG_UPLOAD, node.name(), timeMs, response, List.of(id));
  }

  private void openVoid(ClusterFile.Node node) throws IOException, InterruptedException {
    long timeMs = System.currentTimeMillis();
    long fromMs = Query.MIN_TIME_MS + nextKey.getAndIncrement();
    String body =
        "{\"advertiser\": %s, \"from\": %s, \"to\": %s}"
            .formatted(UNUSED_ADVERTISER, fromMs, fromMs + 1);
    Response response = client.postJson(node, "/v1/open-voids", body);
    List<String> ids = List.of(response.parseBody().path("id").asText());
    history.appendOperation(OperationKind.OPEN_VOID, node.name(), timeMs, response, ids);
  }

  private void checkDeletion(ClusterFile.Node node) throws IOException, InterruptedException {
    long timeMs = System.currentTimeMillis();
    Response response = client.fetchPath(node, "/v1/unbilled?advertiser=" + UNUSED_ADVERTISER);
    history.appendOperation(OperationKind.DELETION_CHECK, node.name(), timeMs, response, List.of());
  }

  /** Returns whether all three lists were read. */
  private boolean listDocuments(ClusterFile.Node node) throws IOException, InterruptedException {
    boolean hasStatements =
        readList(node, OperationKind.STATEMENT_LIST, "/v1/statements", "statements");
    boolean hasCatalog = readList(node, OperationKind.CATALOG_LIST, "/v1/catalog", "advertisers");
    boolean hasVoids = readList(node, OperationKind.OPEN_VOID_LIST, "/v1/open-voids", "open_voids");
    return hasStatements && hasCatalog && hasVoids;
  }

  private boolean readList(ClusterFile.Node node, OperationKind kind, String path, String field)
      throws IOException, InterruptedException {
    long timeMs = System.currentTimeMillis();
    Response response = client.fetchPath(node, path);
    List<String> ids =
        response
            .parseBody()
            .path(field)
            .valueStream()
            .map(item -> item.required("id").asText())
            .toList();
    history.appendOperation(kind, node.name(), timeMs, response, ids);
    return response.isSuccessful();
  }
}
