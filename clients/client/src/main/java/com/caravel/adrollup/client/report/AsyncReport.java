package com.caravel.adrollup.client.report;

import com.caravel.adrollup.client.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** A report that the cluster computes in the background. Thread-safe; methods block. */
public final class AsyncReport {
  /** The most rows that {@link #readJson} holds in memory. */
  public static final int MAX_ROWS_IN_MEMORY = 1_000_000;

  private static final int PAGE_ROW_COUNT = 50_000;
  private static final long POLL_INTERVAL_MS = 500;

  /** Receives the state, {@code queued} or {@code running}, and the progress from 0 to 1. */
  @FunctionalInterface
  public interface ProgressListener {
    void acceptProgress(String state, double progress);
  }

  private final ApiClient apiClient;
  private final String id;

  /** Refers to the submitted report {@code id}. */
  public AsyncReport(ApiClient apiClient, String id) {
    this.apiClient = apiClient;
    this.id = id;
  }

  /** Submits {@code request}, which is a body for {@code /v1/query}. */
  public static AsyncReport submitRequest(ApiClient apiClient, JsonNode request)
      throws IOException, InterruptedException {
    return new AsyncReport(
        apiClient, apiClient.postJson("/v1/reports", request).path("id").asText());
  }

  public String getId() {
    return id;
  }

  /** Returns the path of the report's status, below which its other routes are. */
  public String getPath() {
    return "/v1/reports/" + URLEncoder.encode(id, StandardCharsets.UTF_8);
  }

  /**
   * Returns the status document once the report has succeeded. Throws if it fails or is cancelled.
   */
  public JsonNode waitUntilSucceeded(ProgressListener listener)
      throws IOException, InterruptedException {
    while (true) {
      JsonNode status = apiClient.getJson(getPath());
      String state = status.path("state").asText();
      if (state.equals("succeeded")) {
        return status;
      }
      if (state.equals("failed") || state.equals("cancelled")) {
        throw new IOException(
            "Report %s has no rows: %s"
                .formatted(id, status.at("/error/detail").asText("it was cancelled")));
      }
      listener.acceptProgress(state, status.path("progress").asDouble());
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  /** Waits for the report, and returns it as {@link ReportClient#runQuery} would. */
  public ReportResult readResult(ProgressListener listener)
      throws IOException, InterruptedException {
    return ReportResult.fromJson(readJson(listener));
  }

  /** Waits for the report, and returns it in the form of a response from {@code /v1/query}. */
  public JsonNode readJson(ProgressListener listener) throws IOException, InterruptedException {
    long rowCount = waitUntilSucceeded(listener).path("row_count").asLong();
    if (rowCount > MAX_ROWS_IN_MEMORY) {
      throw new IOException(
          "Report %s has %d rows, above the %d that are read into memory. Save it with: adrollup report download %s --output FILE"
              .formatted(id, rowCount, MAX_ROWS_IN_MEMORY, id));
    }
    String pagePath = getPath() + "/rows?limit=" + PAGE_ROW_COUNT;
    ObjectNode report = (ObjectNode) apiClient.getJson(pagePath);
    for (JsonNode page = report; page.hasNonNull("next_cursor"); ) {
      page = apiClient.getJson(pagePath + "&cursor=" + page.get("next_cursor").asText());
      for (String name : List.of("rows", "others", "subtotals")) {
        if (page.has(name)) {
          page.get(name).forEach(report.withArrayProperty(name)::add);
        }
      }
    }
    report.remove("next_cursor");
    return report;
  }
}
