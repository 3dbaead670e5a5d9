package com.caravel.adrollup.server.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.store.StoreSnapshot;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * A running cluster of two shards with seeded events, from March to April 2026. Advertisers 7 and 9
 * pay in euros, and 8 in dollars.
 */
final class SqlCluster implements AutoCloseable {
  static final List<Long> EURO_ADVERTISERS = List.of(7L, 9L);
  static final List<String> COUNTRIES = List.of("", "DE", "FR", "IN", "US", "us");
  static final List<String> PUBLISHERS =
      List.of("", "news.example", "dailynews.example", "50%_off", "it's", "Zürich", "\uFFFD", "😀");
  static final List<String> DEVICES = List.of("", "phone", "tablet");

  /** Includes changes of the clock in New York, Berlin and Lord Howe. */
  static final List<Instant> BUSY_TIMES =
      Stream.of(
              "2026-03-08T07:00:00Z",
              "2026-03-16T00:00:00Z",
              "2026-03-29T01:00:00Z",
              "2026-04-01T00:00:00Z",
              "2026-04-04T15:00:00Z")
          .map(Instant::parse)
          .toList();

  private static final int EVENT_COUNT = 1_500;
  private static final Map<Long, String> CAMPAIGN_NAMES =
      Map.of(1L, "Spring", 2L, "Autumn", 3L, "Spring");

  final TestCluster nodes;
  final List<Event> events = createEvents();

  SqlCluster(Path root, String scheme, Map<String, String> settings) throws Exception {
    nodes = new TestCluster(root, scheme, 2);
    new ClusterInitializer(nodes.getDirectory()).updateSettings(settings);
    nodes.startAllNodes();
    postUntilAccepted(
        "central-1",
        Scope.ADMIN,
        "/v1/catalog",
        Map.of(
            "advertisers",
            List.of(
                Map.of("id", 7, "name", "Tea", "currency", "EUR", "campaigns", CAMPAIGN_NAMES),
                Map.of(
                    "id",
                    8,
                    "name",
                    "Secret",
                    "currency",
                    "USD",
                    "campaigns",
                    Map.of(1, "Secret plan")),
                Map.of("id", 9, "currency", "EUR"))));
    postUntilAccepted("east-1", Scope.BACKFILL, "/v1/events", events);
    long sentAtMs = System.currentTimeMillis();
    for (NodeSpec node : nodes.getDirectory().readTopology().getCentralNodes()) {
      TestCluster.waitUntil(
          () -> {
            try (StoreSnapshot snapshot =
                nodes.getContext(node.name()).getComponent(Replica.class).pinSnapshot()) {
              return snapshot.getWatermarksMs().getOrDefault("east", 0L) > sentAtMs;
            }
          });
    }
  }

  static String findCampaignName(Event event) {
    return event.advertiser() == 7 ? CAMPAIGN_NAMES.get(event.campaign()) : null;
  }

  String createToken(List<Long> advertisers, Duration lifetime) {
    return nodes
        .getDirectory()
        .createTokenIssuer()
        .createToken("analyst", List.of(Scope.REPORT), advertisers, lifetime);
  }

  String createEuroToken() {
    return createToken(EURO_ADVERTISERS, Duration.ofHours(1));
  }

  InetSocketAddress getAddress() {
    return nodes.readConfig("central-1").resolveSqlAddress();
  }

  Connection connect(String token, String... options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/adrollup?%s"
            .formatted(getAddress().getPort(), String.join("&", options)),
        "analyst",
        token);
  }

  HttpResponse<String> post(String node, String token, String path, Object body) throws Exception {
    return nodes.sendRequest(
        nodes
            .createRequest(node, path, token)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.toBytes(body))));
  }

  void postUntilAccepted(String node, Scope scope, String path, Object body) throws Exception {
    TestCluster.waitUntil(
        () -> {
          HttpResponse<String> response = post(node, nodes.createToken(scope), path, body);
          assertThat(response.statusCode()).as("%s", response.body()).isIn(200, 503);
          return response.statusCode() == 200;
        });
  }

  /** Returns each row as its values' text, joined by bars. */
  static List<String> fetchLines(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql) ? readLines(statement.getResultSet()) : List.of();
    }
  }

  static List<String> readLines(ResultSet rows) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      StringJoiner line = new StringJoiner("|");
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        line.add(rows.getString(column));
      }
      lines.add(line.toString());
    }
    return lines;
  }

  @Override
  public void close() {
    nodes.close();
  }

  /** The revenues of campaign 4 add up to more than 64 bits. */
  private static List<Event> createEvents() {
    Random random = new Random(1);
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < EVENT_COUNT; index++) {
      long spreadMs = Duration.ofHours(random.nextBoolean() ? 2 : 96).toMillis();
      long timeMs = pick(random, BUSY_TIMES).toEpochMilli() + random.nextLong(-spreadMs, spreadMs);
      EventType type = EventType.BUILT_IN.get(Math.max(0, random.nextInt(5) - 2));
      long campaign = random.nextInt(6);
      events.add(
          Event.builder(
                  "event-" + index,
                  random.nextInt(4) == 0 ? timeMs - timeMs % 900_000 : timeMs,
                  type,
                  7 + random.nextInt(3))
              .setCampaign(campaign)
              .setCreative(random.nextInt(20))
              .setCountry(pick(random, COUNTRIES))
              .setPublisher(pick(random, PUBLISHERS))
              .setDevice(pick(random, DEVICES))
              .setCostMicros(random.nextInt(4) == 0 ? 0 : random.nextInt(5_000))
              .setRevenueMicros(
                  type != EventType.CONVERSION
                      ? 0
                      : campaign == 4
                          ? Long.MAX_VALUE / 3 - random.nextInt(1_000)
                          : random.nextInt(-2_000, 90_000))
              .build());
    }
    return events;
  }

  static <T> T pick(Random random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
