package com.caravel.adrollup.client.report;

import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.client.FileDownload;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Runs typed queries on central nodes, with the failover and retries of an ApiClient. */
public final class ReportClient {
  private static final int MAX_EXPORT_ATTEMPTS = 3;

  private final ApiClient apiClient;

  /** Creates a thread-safe client. The caller remains responsible for closing apiClient. */
  public ReportClient(ApiClient apiClient) {
    this.apiClient = apiClient;
  }

  /**
   * Submits a report for which {@link #runQuery} is too slow, as {@link
   * ApiException#isQueryTimeout} tells.
   */
  public AsyncReport submitReport(ReportRequest request) throws IOException, InterruptedException {
    return AsyncReport.submitRequest(apiClient, request.toJson());
  }

  public ReportResult runQuery(ReportRequest request) throws IOException, InterruptedException {
    return ReportResult.fromJson(
        apiClient
            .sendRequest(
                ApiRequest.of("POST", "/v1/query").withJsonBody(request.toJson()).asIdempotent())
            .parseJson());
  }

  /**
   * Returns what may have changed since cursor, or only the current cursor if it is null. Throws an
   * {@link ApiException} with the code {@code cursor_expired} if everything must be fetched again.
   */
  public ChangeList fetchChanges(@Nullable String cursor) throws IOException, InterruptedException {
    return ChangeList.fromJson(
        apiClient.getJson(
            "/v1/changes"
                + (cursor == null
                    ? ""
                    : "?cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8))));
  }

  /**
   * Saves the events that selection matches as Parquet, and replaces file once all have arrived.
   *
   * @param selection may have advertisers, a zone, filters and completeness requirements
   */
  public ReportCompleteness exportEvents(ReportRequest selection, Path file)
      throws IOException, InterruptedException {
    return exportEvents(selection.toJson(), file);
  }

  /**
   * Works like {@link #exportEvents(ReportRequest, Path)} with a body for {@code /v1/raw/export}.
   */
  public ReportCompleteness exportEvents(JsonNode selection, Path file)
      throws IOException, InterruptedException {
    ApiRequest request =
        ApiRequest.of("POST", "/v1/raw/export").withJsonBody(selection).asIdempotent();
    for (int attempt = 1; ; attempt++) {
      try {
        return ReportCompleteness.fromHeaders(
            FileDownload.saveBody(apiClient, request, file, /* overwrite= */ true));
      } catch (ApiException | FileSystemException e) {
        throw e;
      } catch (IOException e) {
        if (attempt == MAX_EXPORT_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  /**
   * Returns a log position that covers every event acknowledged so far, for {@link
   * ReportRequest#setMinWatermark(String)}. It needs the scope {@code billing}, and fails while a
   * site is cut off.
   */
  public String fetchMinWatermark() throws IOException, InterruptedException {
    return apiClient.getJson("/v1/watermark").required("min_watermark").asText();
  }
}
