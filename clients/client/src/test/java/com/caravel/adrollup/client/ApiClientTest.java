package com.caravel.adrollup.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.client.FakeNode.Reply;
import com.caravel.adrollup.client.report.ReportClient;
import com.caravel.adrollup.client.report.ReportCompleteness;
import com.caravel.adrollup.client.report.ReportField.Metric;
import com.caravel.adrollup.client.report.ReportRequest;
import com.caravel.adrollup.client.report.ReportResult;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ApiClientTest {
  private static final String REPORT =
      """
      {"rows": [{"cost_micros": 18446744073709551617, "ctr": null}], "truncated": false,
       "completeness": {"status": "partial", "watermark": null,
                        "sites": [{"site": "a", "watermark": null, "delayed": true}]}}
      """;

  @Test
  void queryFailsOverAndKeepsLargeSumsExact() throws Exception {
    try (FakeNode busy = new FakeNode(_ -> Reply.refuse(429, "overloaded", 600));
        FakeNode healthy = new FakeNode(_ -> new Reply(200, REPORT, 0));
        ApiClient client = new ApiClient(FakeNode.createConfig(busy, healthy))) {
      ReportResult report =
          new ReportClient(client)
              .runQuery(new ReportRequest(Instant.EPOCH, Instant.ofEpochSecond(1)));
      assertThat(report.rows().getFirst().getBigInteger(Metric.COST_MICROS))
          .isEqualTo("18446744073709551617");
      assertThatThrownBy(() -> report.rows().getFirst().getLong(Metric.COST_MICROS))
          .isInstanceOf(ArithmeticException.class);
      assertThat(report.rows().getFirst().getRatio(Metric.CTR)).isEmpty();
      assertThat(report.completeness().sites())
          .containsExactly(new ReportCompleteness.Site("a", null, true));
    }
  }

  @Test
  void doesNotRepeatARequestThatIsNotIdempotent() throws Exception {
    try (FakeNode node = new FakeNode(_ -> new Reply(502, "<html>", 0));
        ApiClient client = new ApiClient(FakeNode.createConfig(node, node))) {
      assertThatThrownBy(() -> client.openStream(ApiRequest.of("POST", "/v1/change")))
          .isInstanceOf(ApiException.class)
          .hasMessageContaining("HTTP 502");
      assertThat(node.requests).hasSize(1);
    }
  }
}
