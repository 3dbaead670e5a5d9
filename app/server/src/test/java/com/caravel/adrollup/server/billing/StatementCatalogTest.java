package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.billing.BillingSettings;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The zones and currencies of statements. The first test starts with an empty catalog. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StatementCatalogTest {
  private static final String STATEMENTS = "/v1/statements";

  private static BillingCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws Exception {
    cluster = new BillingCluster(root, Map.of(BillingSettings.BILL_WITHOUT_CATALOG.key(), "false"));
    cluster.sendEvents(
        List.of(
            // This is 1 February in Tokyo.
            createEvent(1, "2026-01-31T20:00:00Z", 1_000),
            createEvent(2, "2026-03-10T00:00:00Z", 100),
            createEvent(2, "2026-04-10T00:00:00Z", 200),
            // This is 20 April in Tokyo.
            createEvent(2, "2026-04-19T20:00:00Z", 3),
            createEvent(3, "2026-06-10T00:00:00Z", 7),
            // This is 1 October in Tokyo.
            createEvent(5, "2026-09-30T20:00:00Z", 11),
            createEvent(6, "2026-11-10T00:00:00Z", 13),
            createEvent(6, "2026-12-10T00:00:00Z", 17)));
    for (String node : List.of("central-1", "central-2", "central-3")) {
      cluster.waitUntilFolded(node);
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void advertiserWithALateEntryIsBilledInItsOwnMonths() throws Exception {
    String january = "'from': '2026-01-01', 'to': '2026-02-01'";
    HttpResponse<String> refusal = sendUntilAvailable(STATEMENTS, january);
    assertThat(TestCluster.getOutcome(refusal)).isEqualTo("409 catalog_entry_missing");
    assertThat(refusal.body()).contains("unknown: 1.");

    uploadCurrency(1, "JPY", "");
    JsonNode first = createStatement(january);
    JsonNode second =
        createStatement("'from': '2026-02-01', 'to': '2026-03-01', 'previous': " + first.get("id"));

    assertThat(listCosts(first.get("rows"))).isEmpty();
    assertThat(listCosts(second.get("rows"))).containsExactly("JPY 1000");
  }

  @Test
  @Order(2)
  void unlistedAdvertiserNeedsAnExplicitZoneOnceTheCatalogHasEntries() throws Exception {
    uploadCurrency(1, "JPY", "");
    cluster.installSetting(BillingSettings.BILL_WITHOUT_CATALOG.key(), "true");
    String june = "'advertiser': 3, 'from': '2026-06-01', 'to': '2026-07-01'";
    assertThat(TestCluster.getOutcome(sendUntilAvailable(STATEMENTS, june)))
        .isEqualTo("409 catalog_entry_missing");

    assertThat(createStatement(june + ", 'time_zone': 'UTC'").get("rows")).hasSize(1);
  }

  @Test
  @Order(2)
  void refusesAnAdjustmentOfAnUnlistedAdvertiser() throws Exception {
    uploadCurrency(1, "JPY", "");
    JsonNode august = createStatement("'advertiser': 4, 'from': '2026-08-01', 'to': '2026-09-01'");
    cluster.sendEvents(List.of(createEvent(4, "2026-08-10T00:00:00Z", 9)));
    String september =
        "'advertiser': 4, 'from': '2026-09-01', 'to': '2026-10-01', 'previous': "
            + august.get("id");
    assertThat(TestCluster.getOutcome(sendUntilAvailable(STATEMENTS, september)))
        .isEqualTo("409 catalog_entry_missing");

    uploadCurrency(4, "EUR", "");

    assertThat(listCosts(createStatement(september).get("adjustments"))).containsExactly("EUR 9");
  }

  @Test
  @Order(2)
  void unbilledAmountsKeepTheirCurrencyAfterAChange() throws Exception {
    uploadCurrency(2, "JPY", "");
    assertThat(uploadCurrency(2, "USD", "?change_currency=true")).isEqualTo("409 currency_changed");
    assertThat(uploadCurrency(2, "USD", "?currency_from=April")).startsWith("400");
    assertThat(uploadCurrency(2, "USD", "?currency_from=2026-04-20&relabel_unbilled=true"))
        .startsWith("400");
    assertThat(uploadCurrency(2, "USD", "?currency_from=2026-04-01")).isEqualTo("200");
    // Moving the change takes two uploads.
    assertThat(uploadCurrency(2, "USD", "?currency_from=2026-04-20"))
        .isEqualTo("409 currency_unchanged");
    assertThat(uploadCurrency(2, "JPY", "?currency_from=2026-04-01")).isEqualTo("200");
    assertThat(uploadCurrency(2, "USD", "?currency_from=2026-04-20")).isEqualTo("200");
    // Neither a repetition nor a later upload of the entry alters the history.
    assertThat(uploadCurrency(2, "USD", "?currency_from=2026-04-20")).isEqualTo("200");
    assertThat(uploadCurrency(2, "USD", "")).isEqualTo("200");
    assertThat(queryCosts()).containsExactly("JPY 300", "USD 3");

    JsonNode march = createStatement("'advertiser': 2, 'from': '2026-03-01', 'to': '2026-04-01'");
    String april = "'advertiser': 2, 'from': '2026-04-01', 'previous': " + march.get("id");
    HttpResponse<String> refusal = sendUntilAvailable(STATEMENTS, april + ", 'to': '2026-05-01'");
    assertThat(TestCluster.getOutcome(refusal)).isEqualTo("409 currency_changed");
    assertThat(refusal.body()).contains("at 2026-04-19T15:00:00");
    JsonNode before = createStatement(april + ", 'to': '2026-04-20'");
    JsonNode after =
        createStatement(
            "'advertiser': 2, 'from': '2026-04-20', 'to': '2026-05-01', 'previous': "
                + before.get("id"));

    assertThat(List.of(march, before, after))
        .flatMap(statement -> listCosts(statement.get("rows")))
        .containsExactly("JPY 100", "JPY 200", "USD 3");
    assertThat(queryCosts()).containsExactly("JPY 300", "USD 3");
  }

  @Test
  @Order(2)
  void firstStatementNoticesAnUnlistedAdvertiserThatOnlyItsOwnZonePutsInThePeriod()
      throws Exception {
    String october = "'advertiser': 5, 'from': '2026-10-01', 'to': '2026-11-01'";
    assertThat(TestCluster.getOutcome(sendUntilAvailable(STATEMENTS, october)))
        .isEqualTo("409 catalog_entry_missing");

    uploadCurrency(5, "JPY", "");

    assertThat(listCosts(createStatement(october).get("rows"))).containsExactly("JPY 11");
  }

  @Test
  @Order(2)
  void correctionOfACurrencyKeepsAnUnbilledDatedChange() throws Exception {
    uploadCurrency(6, "JPY", "");
    assertThat(uploadCurrency(6, "UZS", "?currency_from=2026-12-01")).isEqualTo("200");

    assertThat(uploadCurrency(6, "USD", "?relabel_unbilled=true")).isEqualTo("200");

    JsonNode november =
        createStatement("'advertiser': 6, 'from': '2026-11-01', 'to': '2026-12-01'");
    JsonNode december =
        createStatement(
            "'advertiser': 6, 'from': '2026-12-01', 'to': '2027-01-01', 'previous': "
                + november.get("id"));
    assertThat(List.of(november, december))
        .flatMap(statement -> listCosts(statement.get("rows")))
        .containsExactly("JPY 13", "USD 17");
  }

  private static Event createEvent(long advertiser, String time, long costMicros) {
    return Event.builder(time, Instant.parse(time).toEpochMilli(), EventType.CLICK, advertiser)
        .setCostMicros(costMicros)
        .build();
  }

  private static String uploadCurrency(long advertiser, String currency, String parameters)
      throws Exception {
    return TestCluster.getOutcome(
        sendUntilAvailable(
            "/v1/catalog" + parameters,
            "'advertisers': [{'id': %d, 'currency': '%s', 'time_zone': 'Asia/Tokyo'}]"
                .formatted(advertiser, currency)));
  }

  private static JsonNode createStatement(String fields) throws Exception {
    return cluster.fetchJson("central-1", STATEMENTS, parseFields(fields));
  }

  private static List<String> queryCosts() throws Exception {
    String fields =
        "'advertiser': 2, 'from': '2026-03-01', 'to': '2026-05-01', 'group_by': ['currency']";
    return listCosts(cluster.fetchJson("central-2", "/v1/query", parseFields(fields)).get("rows"));
  }

  private static List<String> listCosts(JsonNode rows) {
    return rows.valueStream()
        .map(row -> row.get("currency").asText() + " " + row.get("cost_micros"))
        .toList();
  }

  private static HttpResponse<String> sendUntilAvailable(String path, String fields)
      throws Exception {
    AtomicReference<HttpResponse<String>> result = new AtomicReference<>();
    TestCluster.waitUntil(
        () -> {
          HttpResponse<String> response =
              cluster.sendRequest("central-1", Scope.ADMIN, path, parseFields(fields));
          result.set(response);
          return response.statusCode() != 503;
        });
    return Objects.requireNonNull(result.get());
  }

  private static JsonNode parseFields(String fields) throws IOException {
    return Json.MAPPER.readTree(("{" + fields + "}").replace('\'', '"'));
  }
}
