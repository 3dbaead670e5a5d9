package com.caravel.adrollup.cli.schema;

import static com.caravel.adrollup.cli.schema.SchemaCluster.DECLARATIONS;
import static com.caravel.adrollup.cli.schema.SchemaCluster.formatEvent;
import static com.caravel.adrollup.cli.schema.SchemaCluster.parseJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.cli.input.InputOptions;
import com.caravel.adrollup.client.AdEvent;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.client.EventProducer;
import com.caravel.adrollup.client.report.ReportClient;
import com.caravel.adrollup.client.report.ReportField;
import com.caravel.adrollup.client.report.ReportFilter;
import com.caravel.adrollup.client.report.ReportRequest;
import com.caravel.adrollup.ingest.FieldSampler;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.transport.system.Poller;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Declared fields on their way from each input, through corrections, to each output. */
class DeclaredFieldRoutesTest {
  private static final String ALL_SUMS =
      "'group_by': ['type', 'deal_id', 'line_item'], 'metrics': ['events', 'cost_micros', 'fee_micros', 'view_time_ms']";
  private static final String STORED_ROWS =
      "click,,0,1,100,0,0 impression,d1,7,1,20,3,0 viewable,d1,7,1,5,0,900 viewable,d2,0,1,0,4,0";
  private static final String CSV_KEYS = "event_id,event_time,type,advertiser";
  private static final String DATES = " --from 2026-01-20 --to 2026-01-21";

  private SchemaCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path root) throws Exception {
    cluster = new SchemaCluster(root, Settings.DEFAULTS.with("store_rollup_min_rows", "1"));
    assertThat(cluster.sendEvents("east-1", formatEvent("old", "click", "'cost_micros': 100")))
        .isEqualTo("ok");
    cluster.applySchema(0, DECLARATIONS, "");
    String events =
        formatEvent(
                "a",
                "impression",
                "'deal_id': 'd1', 'line_item': 7, 'cost_micros': 20, 'fee_micros': 3")
            + formatEvent(
                "a",
                "viewable",
                "'deal_id': 'd1', 'line_item': 7, 'cost_micros': 5, 'view_time_ms': 900")
            + formatEvent("b", "viewable", "'deal_id': 'd2', 'fee_micros': 4");
    assertThat(cluster.sendEvents("east-2", events)).isEqualTo("ok");
    assertThat(cluster.sendEvents("west-1", events)).isEqualTo("ok");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void reportsAndListsDeclaredFields() throws Exception {
    // Stated defaults are the same body as absent fields.
    cluster.sendEvents(
        "west-2",
        formatEvent(
            "old",
            "click",
            "'cost_micros': 100, 'deal_id': '', 'line_item': 0, 'fee_micros': null"));
    assertThat(cluster.postRequest("/v1/raw/conflicts", "'limit': 9").get("conflicts")).isEmpty();
    assertThat(cluster.fetchRows(ALL_SUMS)).isEqualTo(STORED_ROWS);
    assertThat(
            cluster.fetchRows("'metrics': ['events', 'viewables', 'cost_micros', 'margin_micros']"))
        .isEqualTo("4,2,125,-132");
    assertThat(
            cluster
                .postRequest("/v1/query", "'group_by': ['deal_id']")
                .at("/declared_after_start/0/field")
                .asText())
        .isEqualTo("deal_id");
    assertThat(
            cluster.postRequest("/v1/query", "'group_by': ['country']").has("declared_after_start"))
        .isFalse();
    assertThat(
            cluster
                .postRequest("/v1/suggestions", "'dimension': 'deal_id', 'search': '2'")
                .get("values"))
        .isEqualTo(parseJson("['d2']"));

    assertThat(
            cluster
                .postRequest(
                    "/v1/query",
                    "'group_by': ['campaign', 'line_item'], 'metrics': ['events'], 'names': true")
                .at("/rows/0")
                .fieldNames())
        .toIterable()
        .containsExactly("campaign", "campaign_name", "line_item", "events");

    JsonNode events =
        cluster
            .postRequest(
                "/v1/raw/events",
                "'type': 'viewable', 'integers_as_strings': true, 'filters': [{'dimension': 'line_item', 'op': 'in', 'values': [7]}, {'dimension': 'deal_id', 'op': 'starts_with', 'values': ['d']}]")
            .get("events");
    assertThat(events).hasSize(1);
    assertThat(
            ((ObjectNode) events.get(0))
                .retain("type", "deal_id", "line_item", "fee_micros", "view_time_ms", "declared"))
        .isEqualTo(
            parseJson(
                "{'type': 'viewable', 'deal_id': 'd1', 'line_item': '7', 'fee_micros': '0', 'view_time_ms': '900'}"));

    cluster.sendEvents("west-2", formatEvent("b", "viewable", "'deal_id': 'd0'"));
    assertThat(cluster.fetchRows(ALL_SUMS)).isEqualTo(STORED_ROWS);
    assertThat(cluster.postRequest("/v1/raw/conflicts", "'limit': 9").findValuesAsText("deal_id"))
        .containsExactly("d2", "d0");
    assertThat(cluster.runCommand(0, "statement create" + DATES)).contains("125");
  }

  @Test
  void loadsFilesAndItsOwnExport() throws Exception {
    Path export = cluster.nodes.directory.root().resolve("events.parquet");
    try (ApiClient client = cluster.createCentralClient()) {
      new ReportClient(client)
          .exportEvents(cluster.createRequest(client, "'include_void': true"), export);
    }
    assertThat(cluster.runCommand(0, "load --dry-run " + export)).contains("0 new, 4 equal");

    assertThat(
            FieldSampler.sampleFile(new InputOptions().createReader(Schema.BUILT_IN), export, 9)
                .valueCountsByField())
        .containsEntry("deal_id", Map.of("d1", 2, "d2", 1));

    Path csv =
        cluster.writeFile(
            "events.csv", CSV_KEYS + ",Deal ID,item\nc,2026-01-20T11:00:00Z,Viewable,1,d3,8\n");
    cluster.runCommand(0, "load --map item=line_item --default fee_micros=6 " + csv);
    try (EventProducer producer = new EventProducer(cluster.createConfig("west", Scope.BACKFILL))) {
      long timeMs = Instant.parse("2026-01-20T12:00:00Z").toEpochMilli();
      AdEvent event =
          new AdEvent("d", timeMs, "viewable", 1)
              .setDimension("deal_id", "d3")
              .setDimension("line_item", 8)
              .setAmount("fee_micros", 1);
      assertThat(producer.send(event).join().isSaved()).isTrue();
      assertThat(producer.send(event.setAmount("tax_micros", 1)).join().code())
          .isEqualTo("unknown_field");
    }
    assertThat(cluster.fetchRows(ALL_SUMS)).isEqualTo(STORED_ROWS + " viewable,d3,8,2,0,7,0");

    ReportField.Key deal = new ReportField.DeclaredDimension("deal_id");
    ReportField.Figure fee = new ReportField.DeclaredMetric("fee_micros");
    try (ApiClient client = cluster.createCentralClient()) {
      ReportRequest request =
          new ReportRequest(LocalDate.of(2026, 1, 20), LocalDate.of(2026, 1, 21))
              .setAdvertiser(1)
              .addFilter(ReportFilter.in(deal, "d2"))
              .addMetric(fee);
      assertThat(client.postJson("/v1/query", request.toJson()).get("rows"))
          .isEqualTo(parseJson("[{'fee_micros': 4}]"));
    }

    assertThat(cluster.runCommand(0, "load --replace --map item=line_item " + csv))
        .contains("fee_micros is 0, but stored as 6");
    assertThat(cluster.fetchRows(ALL_SUMS)).isEqualTo(STORED_ROWS + " viewable,d3,8,2,0,1,0");
  }

  @Test
  void correctionsKeepTheOtherFieldsEvenIfTheyAreRetired() throws Exception {
    String retirement = "{'dimensions': {'deal_id': {'type': 'string', 'retired': true}}}";
    cluster.applySchema(0, retirement, "");
    assertThatThrownBy(() -> cluster.fetchRows(ALL_SUMS)).hasMessageContaining("deal_id");
    assertThat(cluster.postRequest("/v1/raw/events", "'limit': 9").findValues("deal_id")).isEmpty();

    Path prices =
        cluster.writeFile(
            "prices.csv", CSV_KEYS + ",fee_micros\na,2026-01-20T10:00:00.123Z,viewable,1,11\n");
    assertThat(cluster.runCommand(0, "correct reprice " + prices)).contains("fee_micros", "11");
    cluster.applySchema(0, retirement.replace("true", "false"), "");
    assertThat(cluster.fetchRows(ALL_SUMS)).isEqualTo(STORED_ROWS.replace("5,0,900", "5,11,900"));

    cluster.runCommand(0, "correct void --type viewable --filter deal_id=d1" + DATES);
    assertThat(cluster.fetchRows(ALL_SUMS))
        .isEqualTo(STORED_ROWS.replace("viewable,d1,7,1,5,0,900 ", ""));
  }

  @Test
  void changeOfADeclaredValueReachesTheFeedAndAReportFile() throws Exception {
    try (ApiClient client = cluster.createCentralClient()) {
      JsonNode page = fetchChanges(client, "");
      // The feed may repeat a change.
      for (int attempt = 0; attempt < 100 && !page.get("changes").isEmpty(); attempt++) {
        Thread.sleep(100);
        page = fetchChanges(client, "&cursor=" + page.get("cursor").asText());
      }
      assertThat(page.get("changes")).isEmpty();
      String cursor = page.get("cursor").asText();
      cluster.sendEvents(
          "east-1",
          formatEvent("b", "viewable", "'deal_id': 'd3', 'fee_micros': 4, 'revision': 1"));
      assertThat(fetchChanges(client, "&cursor=" + cursor).get("changes")).hasSize(1);

      String path =
          "/v1/reports/"
              + client
                  .postJson(
                      "/v1/reports",
                      cluster.createRequest(
                          client,
                          "'group_by': ['type', 'deal_id'], 'metrics': ['viewables', 'margin_micros']"))
                  .get("id")
                  .asText();
      new Poller(Duration.ofMinutes(1), Duration.ofMillis(50))
          .waitUntil(
              "the report has succeeded",
              () -> client.getJson(path).get("state").asText().equals("succeeded"));
      assertThat(client.getJson(path).has("declared_after_start")).isTrue();
      assertThat(client.sendRequest(ApiRequest.of("GET", path + "/download?format=csv")).getText())
          .contains("type,deal_id,viewables,margin_micros", "viewable,d3,1,-4");
      for (String format : List.of("parquet", "xlsx", "ndjson")) {
        assertThat(
                client
                    .sendRequest(ApiRequest.of("GET", path + "/download?format=" + format))
                    .getStatus())
            .isEqualTo(200);
      }
    }
    cluster.runCommand(0, "reconcile --full");
  }

  @Test
  void expiredDayKeepsDeclaredSumsByOneDeclaredDimension() throws Exception {
    String sums =
        "'group_by': ['campaign', 'deal_id'], 'metrics': ['events', 'viewables', 'fee_micros', 'view_time_ms']";
    JsonNode rows = cluster.postRequest("/v1/query", sums).get("rows");
    cluster.runCommand(0, "statement create" + DATES);
    cluster.runCommand(0, "retention expire --raw-before 2026-01-21 --yes");

    assertThat(cluster.postRequest("/v1/query", sums).get("rows")).isEqualTo(rows);
    assertThatThrownBy(() -> cluster.postRequest("/v1/query", ALL_SUMS))
        .hasMessageContaining("data_expired");
  }

  @Test
  void addsNoDeclaredMoneyOfDifferentCurrencies() throws Exception {
    cluster.sendEvents(
        "east-1",
        formatEvent("a", "viewable", "'fee_micros': 9, 'view_time_ms': 1")
            .replace("'advertiser': 1", "'advertiser': 2"));
    try (ApiClient client = cluster.createCentralClient()) {
      client.postJson(
          "/v1/catalog",
          parseJson(
              "{'advertisers': [{'id': 1, 'currency': 'USD'}, {'id': 2, 'currency': 'JPY'}]}"));
    }
    String fields = "'advertiser': [1, 2], 'metrics': ['%s']";

    assertThat(cluster.fetchRows(fields.formatted("view_time_ms"))).isEqualTo("901");
    for (String metric : List.of("fee_micros", "margin_micros")) {
      assertThatThrownBy(() -> cluster.fetchRows(fields.formatted(metric)))
          .hasMessageContaining("currenc");
    }
  }

  @Test
  void openVoidOfADeclaredTypeAndDimensionBlocksAStatement() throws Exception {
    try (ApiClient client = cluster.createCentralClient()) {
      client.postJson(
          "/v1/open-voids",
          parseJson(
              "{"
                  + SchemaCluster.RANGE
                  + ", 'filters': [{'dimension': 'deal_id', 'op': 'in', 'values': ['d2']}]}"));
    }
    cluster.applySchema(0, "{'dimensions': {'deal_id': {'type': 'string', 'retired': true}}}", "");
    assertThat(cluster.runCommand(1, "statement create" + DATES))
        .contains("advertiser=1 has 1 events");
    assertThat(cluster.runCommand(0, "correct void-late")).contains("viewables", "-4");
    cluster.runCommand(0, "statement create" + DATES);
  }

  private static JsonNode fetchChanges(ApiClient client, String parameters) throws Exception {
    return client.getJson(
        "/v1/changes?min_watermark="
            + URLEncoder.encode(
                client.getJson("/v1/watermark").get("min_watermark").asText(),
                StandardCharsets.UTF_8)
            + parameters);
  }
}
