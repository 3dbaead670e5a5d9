package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.CertificateFiles;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.model.batch.NamedBatch;
import com.caravel.adrollup.testing.history.record.DeclaredFields;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import com.caravel.adrollup.testing.history.record.Part;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Response;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Sends single HTTP requests, without retries, and records writes and reads. Requests alternate
 * between HTTP/1.1 and HTTP/2. Thread-safe.
 */
final class RecordingClient implements AutoCloseable {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(70);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_COLUMNAR_ROWS = 10_000;
  private static final int MAX_WIDE_COLUMNAR_ROWS = 3000;

  private static final Pattern UNLABELED_METRIC =
      Pattern.compile("^(adrollup_\\w+) ([0-9].*)$", Pattern.MULTILINE);

  private final HistoryFile history;
  private final ClusterFile.Tokens tokens;
  private final HttpClient.Builder builder = HttpClient.newBuilder();
  private final AtomicLong requestCount = new AtomicLong();

  // One client for each node, because a client does all its I/O on one thread.
  private final Map<String, HttpClient> httpClients = new HashMap<>();
  private final AtomicLong nextWriteId;
  private final SqlWireClient wireClient;

  RecordingClient(ClusterFile cluster, HistoryFile history, long firstWriteId) throws IOException {
    this.history = history;
    this.tokens = cluster.tokens();
    this.wireClient = new SqlWireClient(tokens.admin(), cluster.caFile(), READ_TIMEOUT);
    this.nextWriteId = new AtomicLong(firstWriteId);
    if (cluster.caFile() != null) {
      builder.sslContext(CertificateFiles.createClientContext(Path.of(cluster.caFile())));
    }
  }

  /** Sends parts as NDJSON or, if prefersColumnar and they fit, as a columnar batch. */
  HistoryEntry.WriteResult writeEvents(
      ClusterFile.Node node, List<Part> parts, boolean prefersColumnar, Duration timeout)
      throws IOException, InterruptedException {
    long minLiveTimeMs = System.currentTimeMillis() - 2 * ClosedDays.DAY_MS;
    boolean needsBackfillScope =
        parts.stream()
            .anyMatch(
                part -> part.variant().getRevision() > 0 || part.block().timeMs() < minLiveTimeMs);
    DeclaredFields fields =
        Collections.max(parts.stream().map(part -> part.block().declaredFields()).toList());
    boolean columnar =
        prefersColumnar
            && parts.stream().mapToInt(Part::getEventCount).sum()
                <= (fields == DeclaredFields.WIDE ? MAX_WIDE_COLUMNAR_ROWS : MAX_COLUMNAR_ROWS);
    HttpRequest.Builder request =
        createRequest(node, "/v1/events", needsBackfillScope ? tokens.backfill() : tokens.ingest())
            .header("Content-Type", columnar ? BatchCodec.MEDIA_TYPE : "application/x-ndjson")
            .POST(columnar ? encodeBatch(parts, fields) : encodeEvents(parts));
    long writeId = nextWriteId.getAndIncrement();
    String site = Objects.requireNonNull(node.site());
    history.appendEntry(
        new HistoryEntry.Write(
            writeId, System.currentTimeMillis(), site, node.name(), parts, columnar));
    var result = new HistoryEntry.WriteResult(writeId, sendRequest(request, timeout));
    history.appendEntry(result);
    return result;
  }

  Response readReport(ClusterFile.Node node, Query query, boolean isolated)
      throws IOException, InterruptedException {
    long timeMs = System.currentTimeMillis();
    Response response = postJson(node, "/v1/query", query.toRequestBody());
    history.appendEntry(new HistoryEntry.Read(timeMs, node.name(), isolated, query, response));
    return response;
  }

  /** Runs query as an SQL statement, and records the result as a report. */
  void readSqlReport(ClusterFile.Node node, Query query) throws IOException, InterruptedException {
    long timeMs = System.currentTimeMillis();
    Response response = postJson(node, "/v1/sql", SqlReport.toRequestBody(query));
    if (response.isSuccessful()) {
      response = response.withBody(SqlReport.formatAsReport(response.parseBody()));
    }
    history.appendEntry(
        new HistoryEntry.SqlRead(
            new HistoryEntry.Read(timeMs, node.name(), false, query, response)));
  }

  /** Works like {@link #readSqlReport}, through node's SQL port. */
  void readWireReport(ClusterFile.Node node, Query query) throws IOException {
    long timeMs = System.currentTimeMillis();
    Response response =
        wireClient.executeQuery(Objects.requireNonNull(node.sqlUrl()), SqlReport.formatSql(query));
    history.appendEntry(
        new HistoryEntry.WireRead(
            new HistoryEntry.Read(timeMs, node.name(), false, query, response)));
  }

  /** Exports the events that query selects, and records their sums by its grouping. */
  void exportEvents(ClusterFile.Node node, Query query) throws IOException, InterruptedException {
    long timeMs = System.currentTimeMillis();
    Path file = Files.createTempFile("history-export", ".parquet");
    try {
      Response response =
          sendRequest(
              createPost(node, "/v1/raw/export", query.toSelection().toString()),
              info ->
                  info.statusCode() == 200
                      ? HttpResponse.BodySubscribers.mapping(
                          HttpResponse.BodySubscribers.ofFile(file), Path::toString)
                      : HttpResponse.BodyHandlers.ofString().apply(info),
              READ_TIMEOUT);
      if (response.isSuccessful()) {
        response = response.withBody(ExportedFile.formatAsReport(file, query.grouping()));
      }
      history.appendEntry(
          new HistoryEntry.Export(
              new HistoryEntry.Read(timeMs, node.name(), false, query, response)));
    } finally {
      Files.delete(file);
    }
  }

  /** Records response if it is a failure, and returns whether it is. */
  boolean recordIfFailed(String requestKind, Response response) throws IOException {
    if (!response.isSuccessful()) {
      history.appendEntry(new HistoryEntry.Failure(requestKind, response));
    }
    return !response.isSuccessful();
  }

  /** Reads a page of revisions while nodes are the only running replicas. */
  Response readRevisions(
      ClusterFile.Node coordinator, List<ClusterFile.Node> nodes, String requestBody)
      throws IOException, InterruptedException {
    Response response = postJson(coordinator, "/v1/raw/revisions", requestBody);
    history.appendEntry(new HistoryEntry.RevisionPage(TargetCluster.getNames(nodes), response));
    return response;
  }

  /** Sends a GET request, which is not recorded. */
  Response fetchPath(ClusterFile.Node node, String path) throws InterruptedException {
    return sendRequest(createRequest(node, path, tokens.admin()), READ_TIMEOUT);
  }

  /** Requests the schema that siteNode knows, which is not recorded. */
  Response fetchSchema(ClusterFile.Node siteNode) throws InterruptedException {
    return sendRequest(createRequest(siteNode, "/v1/schema", tokens.ingest()), PROBE_TIMEOUT);
  }

  /** Returns the values of node's metrics that have no labels; none if it does not respond. */
  Map<String, Double> fetchMetrics(ClusterFile.Node node) throws InterruptedException {
    return UNLABELED_METRIC
        .matcher(sendRequest(createRequest(node, "/metrics", tokens.admin()), PROBE_TIMEOUT).body())
        .results()
        .collect(Collectors.toMap(line -> line.group(1), line -> Double.valueOf(line.group(2))));
  }

  boolean isResponding(ClusterFile.Node node) throws InterruptedException {
    return sendRequest(createRequest(node, "/healthz", tokens.admin()), PROBE_TIMEOUT).status()
        != Response.NO_RESPONSE;
  }

  @Override
  public synchronized void close() {
    httpClients.values().forEach(HttpClient::shutdownNow);
  }

  /** Sends a POST request, which is not recorded. */
  Response postJson(ClusterFile.Node node, String path, String body) throws InterruptedException {
    return sendRequest(createPost(node, path, body), READ_TIMEOUT);
  }

  private HttpRequest.Builder createPost(ClusterFile.Node node, String path, String body) {
    return createRequest(node, path, tokens.admin())
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString(body));
  }

  private static HttpRequest.BodyPublisher encodeBatch(List<Part> parts, DeclaredFields fields) {
    EventBatchBuilder batch = new EventBatchBuilder();
    for (Part part : parts) {
      for (int slice : part.getSlices()) {
        part.block().addSlice(slice, part.variant(), batch);
      }
    }
    ByteBuffer encoded = NamedBatch.encode(batch, fields.listBatchFields());
    byte[] bytes = new byte[encoded.remaining()];
    encoded.get(bytes);
    return HttpRequest.BodyPublishers.ofByteArray(bytes);
  }

  private synchronized HttpClient getHttpClient(URI url) {
    return httpClients.computeIfAbsent(url.getAuthority(), _ -> builder.build());
  }

  /** Encodes one slice at a time, so that the text buffer stays in the CPU cache. */
  private static HttpRequest.BodyPublisher encodeEvents(List<Part> parts) {
    List<byte[]> encodedSlices = new ArrayList<>();
    StringBuilder text = new StringBuilder();
    for (Part part : parts) {
      for (int slice : part.getSlices()) {
        text.setLength(0);
        part.block().appendSlice(slice, part.variant(), text);
        encodedSlices.add(text.toString().getBytes(StandardCharsets.UTF_8));
      }
    }
    return HttpRequest.BodyPublishers.fromPublisher(
        HttpRequest.BodyPublishers.ofByteArrays(encodedSlices),
        encodedSlices.stream().mapToLong(bytes -> bytes.length).sum());
  }

  private HttpRequest.Builder createRequest(ClusterFile.Node node, String path, String token) {
    return HttpRequest.newBuilder(URI.create(node.url() + path))
        .version(
            requestCount.getAndIncrement() % 2 == 0
                ? HttpClient.Version.HTTP_1_1
                : HttpClient.Version.HTTP_2)
        .header("Authorization", "Bearer " + token);
  }

  private Response sendRequest(HttpRequest.Builder requestBuilder, Duration timeout)
      throws InterruptedException {
    return sendRequest(requestBuilder, HttpResponse.BodyHandlers.ofString(), timeout);
  }

  private Response sendRequest(
      HttpRequest.Builder requestBuilder,
      HttpResponse.BodyHandler<String> bodyHandler,
      Duration timeout)
      throws InterruptedException {
    HttpRequest request = requestBuilder.build();
    Future<HttpResponse<String>> pending =
        getHttpClient(request.uri()).sendAsync(request, bodyHandler);
    try {
      HttpResponse<String> response = pending.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      return new Response(
          System.currentTimeMillis(),
          response.statusCode(),
          response.headers().firstValue("Retry-After").orElse(null),
          response.body(),
          response.version() == HttpClient.Version.HTTP_2);
    } catch (ExecutionException | TimeoutException e) {
      return new Response(System.currentTimeMillis(), Response.NO_RESPONSE, null, e.toString());
    } finally {
      pending.cancel(true);
    }
  }
}
