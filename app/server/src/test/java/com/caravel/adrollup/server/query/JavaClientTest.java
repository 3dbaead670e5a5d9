package com.caravel.adrollup.server.query;

import static com.caravel.adrollup.client.report.ReportField.Metric.COST_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.client.AdEvent;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.client.EventProducer;
import com.caravel.adrollup.client.report.ChangeList;
import com.caravel.adrollup.client.report.ReportClient;
import com.caravel.adrollup.client.report.ReportField;
import com.caravel.adrollup.client.report.ReportFilter;
import com.caravel.adrollup.client.report.ReportRequest;
import com.caravel.adrollup.client.report.ReportResult;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.billing.BillingCluster;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Java client's producer and reports against running nodes. */
class JavaClientTest {
  private static final LocalDate JANUARY = LocalDate.of(2026, 1, 1);
  private static final LocalDate FEBRUARY = JANUARY.plusMonths(1);

  @Test
  void readsTheProducersEventsWithEachReportOption(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root, Map.of());
        EventProducer producer =
            new EventProducer(createConnection(cluster, "east-1", Scope.BACKFILL));
        ApiClient api = new ApiClient(createConnection(cluster, "central-1", Scope.ADMIN))) {
      cluster.fetchJson(
          "central-1",
          "/v1/catalog",
          Map.of("advertisers", List.of(Map.of("id", "7", "campaigns", Map.of("1", "Winter")))));
      ReportClient client = new ReportClient(api);
      String cursor = client.fetchChanges(null).cursor();
      var _ = producer.send(createClick("2026-01-02", 1, 10));
      var _ = producer.send(createClick("2026-01-31", 1, 200));
      var _ = producer.send(createClick("2026-02-02", 1, 3_000));
      var _ = producer.send(createClick("2026-02-03", 2, 40_000).setPublisher("News.example"));
      producer.flush();
      String position = producer.getMinWatermark();

      JsonNode job = api.postJson("/v1/reports", createRequest(position).toJson());
      assertPaging(client, position);
      assertShapes(client, position);
      assertComparisons(client, client.fetchMinWatermark());
      TestCluster.waitUntil(() -> client.fetchChanges(cursor).changes().size() == 4);
      ChangeList changes = client.fetchChanges(cursor);
      assertThat(changes.changes())
          .startsWith(new ChangeList.Change(7, Instant.parse("2026-01-02T12:00:00Z")));
      Path file = root.resolve("events.parquet");
      assertThat(
              client
                  .exportEvents(
                      new ReportRequest(JANUARY, FEBRUARY).setMinWatermark(changes.minWatermark()),
                      file)
                  .sites())
          .singleElement()
          .matches(site -> site.name().equals("east") && site.watermark() != null);
      assertThat(file)
          .content(StandardCharsets.ISO_8859_1)
          .contains("2026-01-31")
          .doesNotContain("2026-02-03")
          .endsWith("PAR1");

      String path = "/v1/reports/" + job.get("id").asText();
      TestCluster.waitUntil(
          () -> !List.of("queued", "running").contains(api.getJson(path).get("state").asText()));
      assertThat(api.getJson(path + "/rows").findValuesAsText("cost_micros"))
          .containsExactly("43000");
    }
  }

  private static void assertShapes(ReportClient client, String position) throws Exception {
    ReportResult leading =
        client.runQuery(
            createRequest(position)
                .setGroupBy(ReportField.TimeGrain.YEAR, ReportField.Dimension.CAMPAIGN)
                .addOrderBy(COST_MICROS, ReportRequest.Direction.DESC)
                .setLimitPer(1, true, ReportField.TimeGrain.YEAR)
                .addSubtotals()
                .includeNames());
    assertThat(List.of(leading.rows(), leading.others(), leading.subtotals()))
        .map(rows -> rows.getFirst().getLong(COST_MICROS))
        .containsExactly(40_000L, 3_000L, 43_000L);
    assertThat(leading.others().getFirst().hasField(ReportField.Dimension.CAMPAIGN)).isFalse();

    var campaigns = new ReportField.DistinctCount("campaigns", ReportField.Dimension.CAMPAIGN);
    // 2 February 2026 is a Monday.
    for (int lastDay : new int[] {1, 2}) {
      ReportResult counts =
          client.runQuery(
              createRequest(position)
                  .addMetric(campaigns)
                  .addFilter(ReportFilter.between(ReportField.TimeGrain.DAY_OF_WEEK, 1, lastDay)));
      assertThat(counts.rows().getFirst().getLong(campaigns)).isEqualTo(lastDay);
    }
  }

  private static void assertPaging(ReportClient client, String position) throws Exception {
    ReportResult page =
        client.runQuery(
            createRequest(position)
                .setGroupBy(ReportField.Dimension.CAMPAIGN)
                .addOrderBy(COST_MICROS, ReportRequest.Direction.DESC)
                .setOffset(1)
                .setLimit(1)
                .includeRowCount()
                .includeTotals()
                .includeNames());
    assertThat(page.rows())
        .map(row -> row.getName(ReportField.Dimension.CAMPAIGN).orElseThrow())
        .containsExactly("Winter");
    assertThat(page.rowCount()).isEqualTo(2);
    assertThat(page.totals().getLong(COST_MICROS)).isEqualTo(43_000);
    assertThat(page.zoneRules()).matches("\\d{4}[a-z]");

    ReportResult weeks =
        client.runQuery(
            createRequest(position)
                .setAdvertisers(7, 8)
                .addFilter(
                    ReportFilter.not(
                            ReportFilter.startsWith(ReportField.Dimension.PUBLISHER, "NEWS"))
                        .ignoreCase())
                .setGroupBy(ReportField.TimeGrain.WEEK)
                .setWeekStart(DayOfWeek.SUNDAY));
    assertThat(weeks.rows())
        .map(row -> row.getTime(ReportField.TimeGrain.WEEK) + " " + row.getLong(COST_MICROS))
        .containsExactly("2026-02-01T00:00Z 3000");
  }

  private static void assertComparisons(ReportClient client, String position) throws Exception {
    for (ReportRequest request :
        List.of(
            createRequest(position).compareWithPreviousPeriod(),
            createRequest(position).compareWithRange(JANUARY, FEBRUARY),
            createRequest(position)
                .compareWithRange(
                    Instant.parse("2026-01-01T00:00:00Z"),
                    Instant.parse("2026-02-01T00:00:00Z")))) {
      ReportResult result =
          client.runQuery(
              request
                  .setGroupBy(ReportField.TimeGrain.DAY)
                  .addOrderBy(ReportField.TimeGrain.DAY, ReportRequest.Direction.ASC));
      assertThat(result.rows())
          .map(row -> row.getPrevious().getLong(COST_MICROS))
          .containsExactly(10L, 0L);
      assertThat(result.comparison().unmatchedTimes())
          .map(time -> time.row().getLong(COST_MICROS))
          .containsExactly(200L);
    }
  }

  private static ReportRequest createRequest(String position) {
    return new ReportRequest(FEBRUARY, FEBRUARY.plusMonths(1))
        .setAdvertiser(7)
        .setMetrics(COST_MICROS)
        .setMinWatermark(position);
  }

  private static AdEvent createClick(String date, long campaign, long costMicros) {
    return new AdEvent(
            date, Instant.parse(date + "T12:00:00Z").toEpochMilli(), AdEvent.Type.CLICK, 7)
        .setCampaign(campaign)
        .setCostMicros(costMicros);
  }

  private static ConnectionConfig createConnection(
      BillingCluster cluster, String nodeName, Scope scope) {
    return ConnectionConfig.of(
        List.of(cluster.nodes.createRequest(nodeName, "", null).build().uri()),
        cluster.nodes.createToken(scope));
  }
}
