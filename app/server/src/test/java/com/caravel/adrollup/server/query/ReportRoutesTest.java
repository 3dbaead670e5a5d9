package com.caravel.adrollup.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls the report, drill-down and asynchronous report routes of a cluster in this process. */
class ReportRoutesTest {
  private static final String RANGE = "'from': '2026-01-01', 'to': '2026-02-01'";
  private static final String EVENTS =
      """
      event_id,event_time,type,advertiser,publisher,cost_micros
      a,2026-01-01T01:00:00Z,impression,7,=News,9007199254740993
      a,2026-01-02T01:00:00Z,impression,7,blog,5
      a,2026-01-02T01:00:00Z,impression,7,blog,6
      a,2026-01-01T01:00:00Z,impression,8,secret news,1
      a,2026-01-02T01:00:00Z,impression,8,secret news,1
      a,2026-01-02T01:00:00Z,impression,8,secret news,2
      """;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, "http");
    cluster.startAllNodes();
    HttpRequest.Builder request =
        cluster.createRequest("east-1", "/v1/events", cluster.createToken(Scope.BACKFILL));
    assertThat(
            cluster
                .sendRequest(
                    request
                        .header("Content-Type", "text/csv")
                        .POST(HttpRequest.BodyPublishers.ofString(EVENTS)))
                .statusCode())
        .isEqualTo(200);
    String catalog =
        "{'advertisers': [{'id': '7', 'name': 'Seven', 'currency': 'USD', 'campaigns': {'0': 'Winter'}},"
            + " {'id': '8', 'currency': 'JPY', 'campaigns': {'0': 'Tea'}}]}";
    parseBody(
        cluster.sendRequest(
            cluster
                .createRequest("central-1", "/v1/catalog", cluster.createToken(Scope.ADMIN))
                .POST(HttpRequest.BodyPublishers.ofString(catalog.replace('\'', '"')))));
    for (String nodeName : List.of("central-1", "central-2", "central-3")) {
      Replica replica = cluster.getContext(nodeName).getComponent(Replica.class);
      TestCluster.waitUntil(
          () ->
              replica.getStore().getStatus().eventCount() == 4
                  && !replica.getStore().getWatermarksMs().isEmpty());
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void csvCarriesCompletenessInHeaders() throws Exception {
    HttpResponse<String> response =
        cluster.sendRequest(
            createPost(
                    "/v1/query",
                    Scope.REPORT,
                    "'advertiser': 7, 'group_by': ['publisher'], 'metrics': ['cost_micros'], 'totals': true")
                .header("Accept", "text/csv"));
    assertThat(response.body())
        .isEqualTo("publisher,cost_micros\r\n=News,9007199254740993\r\nblog,5\r\n");
    assertThat(response.headers().firstValue("Adrollup-Status")).hasValue("complete");
    assertThat(response.headers().firstValue("Adrollup-Totals"))
        .hasValue("{\"cost_micros\":9007199254740998}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'limit': 1",
        "'advertiser': [7, 8], 'metrics': ['roas']",
        "'group_by': ['currency'], 'totals': true",
        "'metrics': ['clicks'], 'group_by': ['day'], 'order_by': [{'field': 'cost_micros'}]",
        "'filters': [{'any': [{'dimension': 'advertiser', 'op': 'in', 'value': 7}, {'dimension': 'os', 'op': 'in', 'value': ''}]}]"
      })
  void amountsOfDifferentCurrenciesAreNeverAdded(String fields) throws Exception {
    for (String path : List.of("/v1/query", "/v1/reports")) {
      assertThat(
              TestCluster.getOutcome(cluster.sendRequest(createPost(path, Scope.BILLING, fields))))
          .isEqualTo("400 mixed_currencies");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'metrics': ['events'] | [{'events':4}]",
        "'metrics': ['cost_micros'], 'group_by': ['currency', 'type'], 'limit': 1 | [{'currency':'JPY','type':'impression','cost_micros':2}]",
        "'metrics': ['cost_micros'], 'advertiser': [8, 9] | [{'cost_micros':2}]",
        "'metrics': ['cost_micros'], 'filters': [{'dimension': 'currency', 'op': 'not_in', 'value': 'USD'}] | [{'cost_micros':2}]",
        "'metrics': ['events'], 'names': true, 'group_by': ['campaign'], 'advertiser': 7 | [{'campaign':0,'campaign_name':'Winter','events':2}]",
        "'metrics': ['events'], 'names': true, 'group_by': ['campaign'] | [{'campaign':0,'campaign_name':null,'events':4}]",
        "'metrics': ['events'], 'names': true, 'group_by': ['advertiser', 'campaign'], 'offset': 1"
            + " | [{'advertiser':8,'advertiser_name':null,'campaign':0,'campaign_name':'Tea','events':2}]"
      })
  void reportsReadTheCatalog(String fields, String expectedRows) throws Exception {
    assertThat(
            parseBody(cluster.sendRequest(createPost("/v1/query", Scope.BILLING, fields)))
                .path("rows"))
        .hasToString(expectedRows.replace('\'', '"'));
  }

  @Test
  void rawEventsAcceptAdvertiserListsAndDerivedDimensions() throws Exception {
    String fields =
        "'advertiser': [8, 9], 'filters': [{'dimension': 'type', 'op': '%s', 'value': 'click'}]";
    assertThat(
            parseBody(
                    cluster.sendRequest(
                        createPost("/v1/raw/events", Scope.BILLING, fields.formatted("not_in"))))
                .findValuesAsText("advertiser"))
        .containsExactly("8", "8");
    assertThat(
            parseBody(
                    cluster.sendRequest(
                        createPost("/v1/raw/events", Scope.BILLING, fields.formatted("in"))))
                .path("events"))
        .isEmpty();
  }

  @Test
  void answersAndBrowsersGetTheSameZoneRules() throws Exception {
    JsonNode range =
        postAsAdvertiser("/v1/query", "'time_zone': 'America/Vancouver'").path("range");
    JsonNode zone =
        parseBody(sendRequest("GET", "/v1/time_zones?name=America/Vancouver", Scope.REPORT));
    assertThat(range.path("from").asText()).isEqualTo("2026-01-01T00:00:00-08:00");
    assertThat(zone.required("zone_rules")).isEqualTo(range.required("zone_rules"));
    assertThat(zone.findValuesAsText("offset_seconds").getLast()).isEqualTo("-25200");
    assertThat(parseBody(sendRequest("GET", "/v1/time_zones", Scope.REPORT)).path("time_zones"))
        .extracting(JsonNode::asText)
        .contains("UTC", "Asia/Kolkata");
  }

  @Test
  void laterCopyLosesAndRevisionsStayListed() throws Exception {
    String token = cluster.createToken(Scope.BACKFILL);
    List<String> positions = new ArrayList<>();
    for (String fields : List.of("2500,0,", "0,0,", "2500,0,", "900,1,Refund")) {
      long previousMs = System.currentTimeMillis();
      TestCluster.waitUntil(() -> System.currentTimeMillis() > previousMs);
      String body =
          "event_id,event_time,type,advertiser,cost_micros,revision,reason\nb,2026-03-01T00:00:00Z,click,9,"
              + fields;
      HttpResponse<String> response =
          cluster.sendRequest(
              cluster
                  .createRequest("east-1", "/v1/events", token)
                  .header("Content-Type", "text/csv")
                  .POST(HttpRequest.BodyPublishers.ofString(body)));
      positions.add(Json.MAPPER.readTree(response.body()).required("min_watermark").asText());
    }

    byte[] request =
        Json.toBytes(
            Map.of(
                "advertiser",
                9,
                "from",
                "2026-03-01",
                "to",
                "2026-03-02",
                "min_watermark",
                String.join(",", positions)));
    JsonNode revisions =
        Json.MAPPER.readTree(
            cluster
                .sendRequest(
                    cluster
                        .createRequest(
                            "central-1", "/v1/raw/revisions", cluster.createToken(Scope.BILLING))
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofByteArray(request)))
                .body());

    assertThat(revisions.findValuesAsText("cost_micros"))
        .as("%s", revisions)
        .containsExactly("900", "2500", "0");
    assertThat(revisions.findValuesAsText("reason")).containsExactly("Refund");
    assertThat(
            revisions.at("/revisions/0/superseded").findValuesAsText("saved_at").stream()
                .map(Instant::parse)
                .toList())
        .hasSize(2)
        .isSorted();
  }

  @Test
  void advertiserSeesOnlyItsOwnData() throws Exception {
    assertThat(
            postAsAdvertiser("/v1/suggestions", "'dimension': 'publisher', 'search': 'news'")
                .path("values"))
        .hasToString("[\"=News\"]");
    JsonNode events =
        postAsAdvertiser("/v1/raw/events", "'event_id': 'a', 'integers_as_strings': true");
    assertThat(events.findValues("cost_micros"))
        .extracting(JsonNode::textValue)
        .containsExactly("9007199254740993", "5");
    assertThat(events.at("/events/0/event_time").asText()).isEqualTo("2026-01-01T01:00:00.000Z");
    assertThat(postAsAdvertiser("/v1/raw/conflicts", "'limit': 9").findValuesAsText("cost_micros"))
        .containsExactly("5", "6");
    assertThat(
            postAsAdvertiser("/v1/raw/repeated_ids", "'limit': 9").findValuesAsText("advertiser"))
        .containsExactly("7");
    assertThat(
            postAsAdvertiser(
                    "/v1/query", "'filters': [{'dimension': 'advertiser', 'op': 'in', 'value': 8}]")
                .at("/rows/0/impressions"))
        .hasToString("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "query",
        "suggestions",
        "reports",
        "raw/events",
        "raw/conflicts",
        "raw/revisions",
        "raw/repeated_ids"
      })
  void otherAdvertisersAreForbidden(String route) throws Exception {
    for (String advertiser : List.of("8", "null", "[7, 8]")) {
      String fields =
          "'advertiser': "
              + advertiser
              + (route.equals("suggestions") ? ", 'dimension': 'os'" : "");
      assertThat(
              TestCluster.getOutcome(
                  cluster.sendRequest(createPost("/v1/" + route, Scope.REPORT, fields))))
          .isEqualTo("403 advertiser_forbidden");
    }
  }

  @Test
  void asynchronousReportIsReadableOnAnotherNodeByItsAdvertiserOnly() throws Exception {
    HttpResponse<String> submitted =
        cluster.sendRequest(
            createPost(
                "/v1/reports",
                Scope.BILLING,
                "'advertiser': 8, 'group_by': ['day'], 'metrics': ['cost_micros']"));
    String path = submitted.headers().firstValue("Location").orElseThrow();
    TestCluster.waitUntil(
        () ->
            parseBody(sendRequest("GET", path, Scope.BILLING))
                .path("state")
                .asText()
                .equals("succeeded"));
    for (String suffix : List.of("", "/rows", "/download")) {
      assertThat(TestCluster.getOutcome(sendRequest("GET", path + suffix, Scope.REPORT)))
          .isEqualTo("404 report_not_found");
    }
    assertThat(TestCluster.getOutcome(sendRequest("DELETE", path, Scope.REPORT)))
        .isEqualTo("404 report_not_found");

    String cursor =
        parseBody(sendRequest("GET", path + "/rows?limit=1", Scope.BILLING))
            .path("next_cursor")
            .asText();
    JsonNode lastPage =
        parseBody(sendRequest("GET", path + "/rows?cursor=" + cursor, Scope.BILLING));
    assertThat(lastPage.findValuesAsText("day")).containsExactly("2026-01-02T00:00:00Z");
    assertThat(lastPage.path("next_cursor").isNull()).isTrue();
    assertThat(sendRequest("GET", path + "/download", Scope.BILLING).body())
        .isEqualTo("day,cost_micros\r\n2026-01-01T00:00:00Z,1\r\n2026-01-02T00:00:00Z,1\r\n");
    assertThat(sendRequest("GET", path + "/download?format=parquet", Scope.BILLING).body())
        .startsWith("PAR1")
        .endsWith("PAR1");
    assertThat(
            TestCluster.getOutcome(
                sendRequest("GET", path + "/rows?cursor=0000000000000000-1", Scope.BILLING)))
        .isEqualTo("409 report_restarted");

    assertThat(parseBody(sendRequest("DELETE", path, Scope.BILLING)).path("state").asText())
        .isEqualTo("cancelled");
    assertThat(TestCluster.getOutcome(sendRequest("GET", path + "/download", Scope.BILLING)))
        .isEqualTo("409 report_not_ready");
  }

  private static JsonNode postAsAdvertiser(String path, String fields) throws Exception {
    return parseBody(
        cluster.sendRequest(createPost(path, Scope.REPORT, "'advertiser': 7, " + fields)));
  }

  private static HttpRequest.Builder createPost(String path, Scope scope, String fields) {
    String body = ("{" + RANGE + ", " + fields + "}").replace('\'', '"');
    return cluster
        .createRequest("central-1", path, cluster.createToken(scope))
        .POST(HttpRequest.BodyPublishers.ofString(body));
  }

  private static HttpResponse<String> sendRequest(String method, String path, Scope scope)
      throws Exception {
    return cluster.sendRequest(
        cluster
            .createRequest("central-2", path, cluster.createToken(scope))
            .method(method, HttpRequest.BodyPublishers.noBody()));
  }

  private static JsonNode parseBody(HttpResponse<String> response) throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body());
  }
}
