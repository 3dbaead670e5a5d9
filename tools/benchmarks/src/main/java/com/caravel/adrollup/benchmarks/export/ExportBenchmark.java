package com.caravel.adrollup.benchmarks.export;

import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times an asynchronous report in which every event is its own row, and checks every row. */
@Command(
    name = "export-benchmark",
    mixinStandardHelpOptions = true,
    description = "Loads events into a running local cluster and exports them as one report.")
public final class ExportBenchmark implements Callable<Integer> {
  private static final int CREATIVE_COUNT = 4_000;
  private static final int EVENTS_PER_REQUEST = 50_000;
  private static final long START_TIME_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final String PUBLISHER_PREFIX = "publisher-";
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @Option(
      names = "--data-dir",
      required = true,
      description = "The directory of the local cluster.")
  private Path dataDirectory;

  @Option(
      names = "--rows",
      description = "The number of rows, which is also the advertiser's id. Default: 20,000,000.")
  private int rowCount = 20_000_000;

  public static void main(String[] arguments) {
    System.exit(Main.createCommandLine(new ExportBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile cluster = ClusterFile.read(dataDirectory);
    try (ApiClient sites = createClient(cluster, NodeRole.SITE, cluster.tokens().backfill());
        ApiClient central = createClient(cluster, NodeRole.CENTRAL, cluster.tokens().admin())) {
      loadEvents(sites);
      central.sendRequest(
          createPost("/v1/query", "\"min_watermark\": " + System.currentTimeMillis())
              .asIdempotent());
      long startNanos = System.nanoTime();
      String downloadPath = runReport(central) + "/download?format=";
      printRate("compute and sort", startNanos);
      for (String format : List.of("csv", "ndjson", "parquet")) {
        startNanos = System.nanoTime();
        try (InputStream body =
            central.openStream(ApiRequest.of("GET", downloadPath + format)).body()) {
          printRate(
              "%s, %d MB"
                  .formatted(format, body.transferTo(OutputStream.nullOutputStream()) / 1_000_000),
              startNanos);
        }
      }
      checkRows(central.openStream(ApiRequest.of("GET", downloadPath + "csv")).body());
    }
    System.out.printf("all %,d rows are correct and in order%n", rowCount);
    return 0;
  }

  private void loadEvents(ApiClient sites) throws IOException, InterruptedException {
    for (int start = 0; start < rowCount; start += EVENTS_PER_REQUEST) {
      StringBuilder csv =
          new StringBuilder("event_id,event_time,type,advertiser,creative,publisher,cost_micros\n");
      for (int index = start; index < Math.min(rowCount, start + EVENTS_PER_REQUEST); index++) {
        csv.append(index)
            .append(',')
            .append(START_TIME_MS + 10L * index)
            .append(",impression,")
            .append(rowCount)
            .append(',');
        csv.append(formatKeys(index)).append(',').append(computeCost(index)).append('\n');
      }
      sites.sendRequest(
          ApiRequest.of("POST", "/v1/events")
              .withBody("text/csv", csv.toString().getBytes(StandardCharsets.UTF_8))
              .asIdempotent());
    }
  }

  /** Returns the path of a report that has succeeded. */
  private String runReport(ApiClient central) throws IOException, InterruptedException {
    JsonNode status =
        central
            .sendRequest(
                createPost(
                    "/v1/reports",
                    "\"group_by\": [\"creative\", \"publisher\"], \"order_by\": [{\"field\": \"cost_micros\"}]"))
            .parseJson();
    String path = "/v1/reports/" + status.path("id").asText();
    while (!status.path("state").asText().equals("succeeded")) {
      if (status.has("error")) {
        throw new IOException("The report failed: " + status.get("error"));
      }
      Thread.sleep(200);
      status = central.getJson(path);
    }
    return path;
  }

  /** Costs are distinct, so rows that ascend strictly and match their events are all the rows. */
  private void checkRows(InputStream csv) throws IOException {
    try (BufferedReader reader =
        new BufferedReader(new InputStreamReader(csv, StandardCharsets.UTF_8))) {
      long previousCost = -1;
      int actualCount = 0;
      for (Iterator<String> lines = reader.lines().skip(1).iterator();
          lines.hasNext();
          actualCount++) {
        String line = lines.next();
        String[] fields = line.split(",", 3);
        int index =
            Integer.parseInt(fields[1].substring(PUBLISHER_PREFIX.length())) * CREATIVE_COUNT
                + Integer.parseInt(fields[0]);
        long cost = computeCost(index);
        if (index >= rowCount
            || cost <= previousCost
            || !line.equals(formatKeys(index) + ",1,0,0," + cost + ",0")) {
          throw new IOException("Row %d is wrong or out of order: %s".formatted(actualCount, line));
        }
        previousCost = cost;
      }
      if (actualCount != rowCount) {
        throw new IOException(
            "The report has %d rows, expected %d".formatted(actualCount, rowCount));
      }
    }
  }

  private void printRate(String stage, long startNanos) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf("%s: %.1f s, %,.0f rows/s%n", stage, seconds, rowCount / seconds);
  }

  private ApiRequest createPost(String path, String fields) throws IOException {
    return ApiRequest.of("POST", path)
        .withJsonBody(
            Json.MAPPER.readTree(
                "{\"advertiser\": %d, \"from\": 0, \"to\": \"2100-01-01\", %s}"
                    .formatted(rowCount, fields)));
  }

  private static String formatKeys(int index) {
    return index % CREATIVE_COUNT + "," + PUBLISHER_PREFIX + index / CREATIVE_COUNT;
  }

  /** Multiplication by an odd number permutes the 32-bit integers. */
  private static long computeCost(int index) {
    return Integer.toUnsignedLong(index * 0x9E3779B1);
  }

  private static ApiClient createClient(ClusterFile cluster, NodeRole role, String token)
      throws IOException {
    return new ApiClient(
        cluster.createConnection(node -> node.role() == role, token), TIMEOUT, TIMEOUT);
  }
}
