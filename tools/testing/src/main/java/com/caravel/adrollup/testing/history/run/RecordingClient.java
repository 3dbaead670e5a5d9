package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.CertificateFiles;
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
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** Sends single HTTP requests, without retries, and records writes and reads. Thread-safe. */
final class RecordingClient implements AutoCloseable {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(70);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  private final HistoryFile history;
  private final ClusterFile.Tokens tokens;
  private final HttpClient.Builder builder =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);

  // One client for each node, because a client does all its I/O on one thread.
  private final Map<String, HttpClient> httpClients = new HashMap<>();
  private final AtomicLong nextWriteId;

  RecordingClient(ClusterFile cluster, HistoryFile history, long firstWriteId) throws IOException {
    this.history = history;
    this.tokens = cluster.tokens();
    this.nextWriteId = new AtomicLong(firstWriteId);
    if (cluster.caFile() != null) {
      builder.sslContext(CertificateFiles.createClientContext(Path.of(cluster.caFile())));
    }
  }

  HistoryEntry.WriteResult writeEvents(ClusterFile.Node node, List<Part> parts, Duration timeout)
      throws IOException, InterruptedException {
    boolean hasCorrection = parts.stream().anyMatch(part -> part.variant().getRevision() > 0);
    HttpRequest.Builder request =
        createRequest(node, "/v1/events", hasCorrection ? tokens.backfill() : tokens.ingest())
            .header("Content-Type", "application/x-ndjson")
            .POST(encodeEvents(parts));
    long writeId = nextWriteId.getAndIncrement();
    String site = Objects.requireNonNull(node.site());
    history.appendEntry(
        new HistoryEntry.Write(writeId, System.currentTimeMillis(), site, node.name(), parts));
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

  /** Reads a page of revisions while nodes are the only running replicas. */
  Response readRevisions(List<ClusterFile.Node> nodes, String requestBody)
      throws IOException, InterruptedException {
    Response response = postJson(nodes.getFirst(), "/v1/raw/revisions", requestBody);
    history.appendEntry(new HistoryEntry.RevisionPage(TargetCluster.getNames(nodes), response));
    return response;
  }

  /** Sends a GET request, which is not recorded. */
  Response fetchPath(ClusterFile.Node node, String path) throws InterruptedException {
    return sendRequest(createRequest(node, path, tokens.admin()), READ_TIMEOUT);
  }

  boolean isResponding(ClusterFile.Node node) throws InterruptedException {
    return sendRequest(createRequest(node, "/healthz", tokens.admin()), PROBE_TIMEOUT).status()
        != Response.NO_RESPONSE;
  }

  @Override
  public synchronized void close() {
    httpClients.values().forEach(HttpClient::shutdownNow);
  }

  private Response postJson(ClusterFile.Node node, String path, String body)
      throws InterruptedException {
    return sendRequest(
        createRequest(node, path, tokens.admin())
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body)),
        READ_TIMEOUT);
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

  private static HttpRequest.Builder createRequest(
      ClusterFile.Node node, String path, String token) {
    return HttpRequest.newBuilder(URI.create(node.url() + path))
        .header("Authorization", "Bearer " + token);
  }

  private Response sendRequest(HttpRequest.Builder requestBuilder, Duration timeout)
      throws InterruptedException {
    HttpRequest request = requestBuilder.build();
    Future<HttpResponse<String>> pending =
        getHttpClient(request.uri()).sendAsync(request, HttpResponse.BodyHandlers.ofString());
    try {
      HttpResponse<String> response = pending.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      return new Response(
          System.currentTimeMillis(),
          response.statusCode(),
          response.headers().firstValue("Retry-After").orElse(null),
          response.body());
    } catch (ExecutionException | TimeoutException e) {
      return new Response(System.currentTimeMillis(), Response.NO_RESPONSE, null, e.toString());
    } finally {
      pending.cancel(true);
    }
  }
}
