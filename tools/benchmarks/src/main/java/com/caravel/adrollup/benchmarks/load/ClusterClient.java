package com.caravel.adrollup.benchmarks.load;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.ingest.EncodedBatch;
import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.ingest.IngestParser;
import com.caravel.adrollup.ingest.IngestRequest;
import com.caravel.adrollup.ingest.InputSchema;
import com.caravel.adrollup.ingest.ReadOptions;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.batch.NamedBatch;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.WideSchema;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Spreads requests over the nodes of a running cluster, through the public API only. Thread-safe.
 *
 * <p>A batch fails over to the other nodes of its site. A query fails over only if it cannot
 * connect, so that every refusal is counted.
 */
public final class ClusterClient implements EventSink, QueryTarget, AutoCloseable {
  private static final Duration INGEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int IDLE_POLL_COUNT = 2;

  /** A replica counts its due days once a second. */
  private static final int SEALED_POLL_COUNT = 6;

  private static final String NDJSON_TYPE = "application/x-ndjson";

  private final ClusterFile cluster;
  private final Map<ClusterFile.Node, ApiClient> clients = new ConcurrentHashMap<>();
  private final List<List<ClusterFile.Node>> sites;
  private List<ClusterFile.Node> centralNodes;
  private @Nullable Path watchedDirectory;
  private volatile boolean sendsColumns;
  private long lastRefreshNanos = System.nanoTime();

  public ClusterClient(ClusterFile cluster) throws IOException {
    this.cluster = cluster;
    centralNodes = cluster.getNodes(NodeRole.CENTRAL);
    sites =
        cluster.getNodes(NodeRole.SITE).stream().map(this::getEquivalentNodes).distinct().toList();
    addClients(cluster.nodes());
  }

  /** Creates a client that follows changes of the central nodes in dataDirectory's cluster.json. */
  public ClusterClient(Path dataDirectory) throws IOException {
    this(ClusterFile.read(dataDirectory));
    watchedDirectory = dataDirectory;
  }

  private synchronized List<ClusterFile.Node> getCentralNodes() throws IOException {
    if (watchedDirectory != null
        && System.nanoTime() - lastRefreshNanos > POLL_INTERVAL.toNanos()) {
      lastRefreshNanos = System.nanoTime();
      centralNodes = ClusterFile.read(watchedDirectory).getNodes(NodeRole.CENTRAL);
      addClients(centralNodes.stream().filter(node -> !clients.containsKey(node)).toList());
    }
    return centralNodes;
  }

  private void addClients(List<ClusterFile.Node> newNodes) throws IOException {
    for (ClusterFile.Node node : newNodes) {
      List<ClusterFile.Node> nodes = new ArrayList<>(getEquivalentNodes(node));
      Collections.rotate(nodes, -nodes.indexOf(node));
      ConnectionConfig connection = createConnection(nodes);
      Duration timeout = node.role() == NodeRole.SITE ? INGEST_TIMEOUT : QUERY_TIMEOUT;
      clients.put(node, new ApiClient(connection, timeout, Duration.ZERO));
    }
  }

  /** Sets whether events are converted to the columnar format, as the Java client sends them. */
  public void setColumnar(boolean isColumnar) {
    sendsColumns = isColumnar;
  }

  /** Sends live events. In a cluster of fewer than six sites, siteIndex wraps around. */
  @Override
  public void sendBatch(int siteIndex, byte[] ndjson) throws IOException, InterruptedException {
    postEvents(siteIndex, ndjson, cluster.tokens().ingest());
  }

  /** Sends events of any age. */
  public void sendBackfill(int siteIndex, byte[] ndjson) throws IOException, InterruptedException {
    postEvents(siteIndex, ndjson, cluster.tokens().backfill());
  }

  /** Sends events of any age, as one batch in the columnar format. */
  public void sendBackfillColumns(int siteIndex, byte[] batch)
      throws IOException, InterruptedException {
    postBody(siteIndex, BatchCodec.MEDIA_TYPE, batch, cluster.tokens().backfill());
  }

  /** Backfills batches [startIndex, endIndex) of plan, repeating each for up to timeout. */
  public void sendHistory(DeliveryPlan plan, long startIndex, long endIndex, Duration timeout)
      throws IOException, InterruptedException {
    ClosedLoop.executeAll(
        endIndex - startIndex,
        Runtime.getRuntime().availableProcessors(),
        offset -> {
          long index = startIndex + offset;
          IngestDriver.sendWithRetries(
              this::sendBackfill, plan.getSiteIndex(index), plan.toNdjson(index), timeout);
        });
  }

  /** Returns whether the answer to a generated query is marked partial, without parsing it. */
  public static boolean isPartial(String answer) {
    return answer.contains("\"status\":\"partial\"");
  }

  @Override
  public String executeQuery(JsonNode request) throws IOException, InterruptedException {
    ApiRequest query = ApiRequest.of("POST", "/v1/query").withJsonBody(request);
    List<ClusterFile.Node> nodes = getCentralNodes();
    try {
      return selectClient(nodes).sendRequest(query).getText();
    } catch (IOException e) {
      if (e instanceof ApiException || cluster.nodes().contains(nodes.getLast())) {
        throw e;
      }
      // A split can remove every node that an older client knows.
      return selectClient(List.of(nodes.getLast())).sendRequest(query).getText();
    }
  }

  /** Gives the advertisers of the ranks [startRank, endRank) the time zones of their dashboards. */
  public void uploadTimeZones(Catalog catalog, int startRank, int endRank)
      throws IOException, InterruptedException {
    JsonNode body = createTimeZoneUpload(catalog, startRank, endRank);
    var _ =
        selectClient(getCentralNodes())
            .sendRequest(ApiRequest.of("POST", "/v1/catalog").withJsonBody(body).asIdempotent());
  }

  /** Returns the request body of {@link #uploadTimeZones}. */
  public static JsonNode createTimeZoneUpload(Catalog catalog, int startRank, int endRank) {
    ObjectNode body = Json.MAPPER.createObjectNode();
    ArrayNode advertisers = body.putArray("advertisers");
    for (int rank = startRank; rank < endRank; rank++) {
      advertisers
          .addObject()
          .put("id", Long.toString(catalog.getAdvertiserId(rank)))
          .put("time_zone", catalog.getTimeZone(rank).getId());
    }
    return body;
  }

  /** Receives the whole answer without storing it, and returns an empty string. */
  public String discardAnswer(JsonNode request) throws IOException, InterruptedException {
    try (InputStream body =
        selectClient(getCentralNodes())
            .openStream(ApiRequest.of("POST", "/v1/query").withJsonBody(request))
            .body()) {
      body.transferTo(OutputStream.nullOutputStream());
      return "";
    }
  }

  /** Reads the metrics of the nodes with the given role, all of which must be up. */
  public ClusterMetrics readMetrics(NodeRole role) throws IOException, InterruptedException {
    List<String> pages = new ArrayList<>();
    for (ClusterFile.Node node :
        role == NodeRole.CENTRAL ? getCentralNodes() : cluster.getNodes(role)) {
      try (ApiClient client = new ApiClient(createConnection(List.of(node)))) {
        pages.add(client.sendRequest(ApiRequest.of("GET", "/metrics")).getText());
      }
    }
    return new ClusterMetrics(pages);
  }

  /** Reads the metrics of node over an open connection, or of its successor if it is down. */
  public ClusterMetrics readMetrics(ClusterFile.Node node)
      throws IOException, InterruptedException {
    ApiClient client = Objects.requireNonNull(clients.get(node));
    return new ClusterMetrics(
        List.of(client.sendRequest(ApiRequest.of("GET", "/metrics")).getText()));
  }

  /** Waits until every replica counts every event that was acknowledged before this call. */
  public void waitUntilVisible(Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    long startNanos = System.nanoTime();
    while (true) {
      double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
      double lagSeconds = readMetrics(NodeRole.CENTRAL).getMax("adrollup_watermark_lag_seconds");
      if (lagSeconds < elapsedSeconds) {
        return;
      }
      sleepUnlessExpired(startNanos, timeout, "lagSeconds=" + lagSeconds);
    }
  }

  /**
   * Waits until all acknowledged events are flushed and compacted, and have their rollups, seals
   * and serving tables. That work would otherwise count for the next phase.
   */
  public void waitUntilCompacted(Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    waitUntilVisible(timeout);
    waitUntilStoresIdle(timeout);
    waitUntilZero(
        List.of("adrollup_seal_due_days", "adrollup_serving_pending_builds"),
        SEALED_POLL_COUNT,
        timeout);
  }

  /** Waits until no replica has rows to flush or days to compact. */
  public void waitUntilStoresIdle(Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    waitUntilZero(
        List.of("adrollup_store_unflushed_rows", "adrollup_store_pending_days"),
        IDLE_POLL_COUNT,
        timeout);
  }

  /**
   * Waits until {@code pollCount} consecutive polls find all {@code gauges} of the central nodes at
   * 0.
   */
  private void waitUntilZero(List<String> gauges, int pollCount, Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    long startNanos = System.nanoTime();
    int idleCount = 0;
    while (idleCount < pollCount) {
      ClusterMetrics metrics = readMetrics(NodeRole.CENTRAL);
      List<Double> sums = gauges.stream().map(metrics::getSum).toList();
      idleCount = sums.stream().allMatch(sum -> sum == 0) ? idleCount + 1 : 0;
      sleepUnlessExpired(startNanos, timeout, gauges + "=" + sums);
    }
  }

  @Override
  public void close() {
    clients.values().forEach(ApiClient::close);
  }

  private static void sleepUnlessExpired(long startNanos, Duration timeout, String state)
      throws InterruptedException, TimeoutException {
    if (System.nanoTime() - startNanos > timeout.toNanos()) {
      throw new TimeoutException("The cluster has %s after timeout=%s".formatted(state, timeout));
    }
    Thread.sleep(POLL_INTERVAL);
  }

  private void postEvents(int siteIndex, byte[] ndjson, String token)
      throws IOException, InterruptedException {
    for (byte[] body : sendsColumns ? encodeColumns(ndjson) : List.of(ndjson)) {
      postBody(siteIndex, sendsColumns ? BatchCodec.MEDIA_TYPE : NDJSON_TYPE, body, token);
    }
  }

  private void postBody(int siteIndex, String mediaType, byte[] body, String token)
      throws IOException, InterruptedException {
    selectClient(sites.get(siteIndex % sites.size()))
        .sendRequest(
            ApiRequest.of("POST", "/v1/events")
                .withBody(mediaType, body)
                .withHeader("Authorization", "Bearer " + token)
                .asIdempotent());
  }

  private static List<byte[]> encodeColumns(byte[] ndjson) throws IOException {
    IngestRequest request =
        IngestRequest.fromHeaders(
            NDJSON_TYPE,
            null,
            ReadOptions.fromParameters(_ -> null, InputSchema.of(WideSchema.SCHEMA)),
            EventRules.UNRESTRICTED,
            Settings.DEFAULTS);
    List<byte[]> bodies = new ArrayList<>();
    for (EncodedBatch batch :
        IngestParser.parse(new ByteArrayInputStream(ndjson), request).batches()) {
      EventBatch rows = BatchCodec.decode(batch.bytes());
      Schema schema = rows.getDeclaredColumns().isEmpty() ? Schema.BUILT_IN : WideSchema.SCHEMA;
      ByteBuffer encoded =
          new NamedBatch(
                  rows,
                  schema.fields().stream()
                      .flatMap(field -> NamedBatch.Field.fromDeclaration(field).stream())
                      .toList())
              .encode();
      bodies.add(new byte[encoded.remaining()]);
      encoded.get(bodies.getLast());
    }
    return bodies;
  }

  private ConnectionConfig createConnection(List<ClusterFile.Node> nodes) {
    return cluster
        .createConnection(_ -> true, cluster.tokens().admin())
        .withUrls(nodes.stream().map(node -> URI.create(node.url())).toList());
  }

  private List<ClusterFile.Node> getEquivalentNodes(ClusterFile.Node node) {
    return (node.role() == NodeRole.CENTRAL ? centralNodes : cluster.getNodes(node.role()))
        .stream().filter(other -> Objects.equals(other.site(), node.site())).toList();
  }

  private ApiClient selectClient(List<ClusterFile.Node> nodes) {
    return Objects.requireNonNull(
        clients.get(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()))));
  }
}
