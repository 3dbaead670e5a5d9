package com.caravel.adrollup.client.report;

import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ApiRequest;
import java.io.IOException;

/** Runs typed queries on central nodes, with the failover and retries of an ApiClient. */
public final class ReportClient {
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
   * Returns a log position that covers every event acknowledged so far, for {@link
   * ReportRequest#setMinWatermark(String)}. It needs the scope {@code billing}, and fails while a
   * site is cut off.
   */
  public String fetchMinWatermark() throws IOException, InterruptedException {
    return apiClient.getJson("/v1/watermark").required("min_watermark").asText();
  }
}
