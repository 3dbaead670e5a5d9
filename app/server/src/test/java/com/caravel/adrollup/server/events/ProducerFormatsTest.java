package com.caravel.adrollup.server.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.client.AdEvent;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.client.EventProducer;
import com.caravel.adrollup.client.ProducerOptions;
import com.caravel.adrollup.client.SendResult;
import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.ingest.IngestParser;
import com.caravel.adrollup.ingest.IngestRequest;
import com.caravel.adrollup.ingest.IngestResult;
import com.caravel.adrollup.ingest.InputSchema;
import com.caravel.adrollup.ingest.ReadOptions;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.schema.SchemaRules;
import com.caravel.adrollup.model.settings.Settings;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An event gets the same result, identity and body in each format that the producer sends. */
class ProducerFormatsTest {
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final List<String> EDGE_TEXTS =
      List.of(
          "",
          " ",
          "NULL",
          "0",
          "00",
          "0a",
          "A",
          "aB",
          "1.0",
          "1E+5",
          "a?b",
          "\0",
          "a\n\"b",
          "\u00e9",
          "\uFEFF",
          "\uFFFD",
          "\u001a",
          "\uD83D\uDE00",
          "\uD83D",
          "?\uDE00",
          "f".repeat(63),
          "F".repeat(64),
          "f".repeat(65),
          "x".repeat(200),
          "x".repeat(257),
          "\u00e9".repeat(512),
          "\u00e9".repeat(513));
  private static final List<Long> EDGE_NUMBERS =
      List.of(
          0L,
          -1L,
          Long.MIN_VALUE,
          Long.MAX_VALUE,
          NOW_MS / 1000,
          NOW_MS + 7_200_000,
          NOW_MS - 40_000_000_000L);

  private static final ReadOptions OPTIONS =
      ReadOptions.fromParameters(
          _ -> null,
          InputSchema.of(
              SchemaRules.createSchema(
                  """
                  {"dimensions": {"unused": {"type": "string"}, "deal_id": {"type": "string"}, "line_item": {"type": "integer"}},
                   "event_types": {"video": {"metric": "videos"}, "viewable": {"metric": "viewables"}},
                   "amounts": {"bid_micros": {"money": true}, "fee_micros": {"money": true}}}""",
                  0)));

  private enum Route {
    NDJSON,
    COLUMNAR,
    COLUMNAR_REFUSED
  }

  private record Outcome(
      List<SendResult> results, List<String> savedRows, int columnarEventCount) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void givesEqualOutcomesByEveryRoute(int seed) throws IOException {
    Random random = new Random(seed);
    List<AdEvent> events =
        Stream.generate(() -> createEvent(random, seed > 4, seed > 6)).limit(1500).toList();
    EventRules rules = EventRules.create(Settings.DEFAULTS, seed % 2 == 0, NOW_MS);
    Outcome expected = sendEvents(events, rules, Route.NDJSON);
    assertThat(expected.results())
        .extracting(SendResult::code)
        .contains("", "invalid_value", "invalid_text", "invalid_event_time");
    for (Route route : List.of(Route.COLUMNAR, Route.COLUMNAR_REFUSED)) {
      Outcome actual = sendEvents(events, rules, route);
      for (int index = 0; index < events.size(); index++) {
        assertThat(actual.results().get(index))
            .as("%s, index=%d", route, index)
            .isEqualTo(expected.results().get(index));
      }
      assertThat(actual.savedRows()).isEqualTo(expected.savedRows());
      if (route == Route.COLUMNAR && seed <= 6) {
        assertThat(actual.columnarEventCount()).isGreaterThan(events.size() / 2);
      }
    }

    // Batches without rejections are validated by column.
    List<AdEvent> validEvents = new ArrayList<>();
    for (int index = 0; index < events.size(); index++) {
      if (expected.results().get(index).isSaved()) {
        validEvents.add(events.get(index));
      }
    }
    assertThat(sendEvents(validEvents, rules, Route.COLUMNAR).savedRows())
        .isEqualTo(expected.savedRows());
  }

  /** With hasWrongNames, some fields are unknown, built in, or of another kind. */
  private static AdEvent createEvent(
      Random random, boolean hasDeclaredFields, boolean hasWrongNames) {
    List<String> types = List.of("impression", "click", "conversion", "viewable", "video");
    boolean isWrong = hasWrongNames && random.nextInt(50) == 0;
    AdEvent event =
        createEvent(
            random,
            isWrong && random.nextInt(4) == 0
                ? "other"
                : types.get(random.nextInt(hasDeclaredFields ? 5 : 3)));
    if (isWrong) {
      String name = List.of("other", "campaign", "deal_id", "Deal Id").get(random.nextInt(4));
      return event.setDimension(name, random.nextLong(2));
    }
    for (int count = hasDeclaredFields ? random.nextInt(4) : 0; count > 0; count--) {
      switch (random.nextInt(3)) {
        case 0 -> event.setAmount("fee_micros", createNumber(random));
        case 1 -> event.setDimension("line_item", createNumber(random));
        default -> event.setDimension("deal_id", createText(random));
      }
    }
    return event;
  }

  private static AdEvent createEvent(Random random, String type) {
    String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
    String id =
        List.of(uuid, uuid.toUpperCase(Locale.ROOT), uuid.substring(random.nextInt(36)))
            .get(random.nextInt(3));
    return new AdEvent(
            selectValue(random, id, EDGE_TEXTS),
            selectValue(random, NOW_MS - random.nextInt(60_000), EDGE_NUMBERS),
            type,
            createNumber(random))
        .setCampaign(createNumber(random))
        .setAdGroup(createNumber(random))
        .setCreative(createNumber(random))
        .setCostMicros(createNumber(random))
        .setRevenueMicros(createNumber(random))
        .setPublisher(createText(random))
        .setPlacement(createText(random))
        .setCountry(createText(random))
        .setRegion(createText(random))
        .setDevice(createText(random))
        .setOs(createText(random))
        .setBrowser(createText(random))
        .setAdFormat(createText(random))
        .setRevision(selectValue(random, 0, List.of(-1, 1, 65_535, 65_536)))
        .setVoid(selectValue(random, false, List.of(true)))
        .setReason(selectValue(random, "", EDGE_TEXTS));
  }

  private static long createNumber(Random random) {
    return selectValue(random, random.nextLong(4), EDGE_NUMBERS);
  }

  private static String createText(Random random) {
    return selectValue(random, "v" + random.nextInt(4), EDGE_TEXTS);
  }

  private static <T> T selectValue(Random random, T commonValue, List<T> edgeValues) {
    return random.nextInt(12) == 0
        ? edgeValues.get(random.nextInt(edgeValues.size()))
        : commonValue;
  }

  private static Outcome sendEvents(List<AdEvent> events, EventRules rules, Route route)
      throws IOException {
    List<String> savedRows = Collections.synchronizedList(new ArrayList<>());
    AtomicInteger columnarRequestCount = new AtomicInteger();
    AtomicInteger columnarEventCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String contentType = exchange.getRequestHeaders().getFirst("Content-Type");
            boolean isColumnar = BatchCodec.MEDIA_TYPE.equals(contentType);
            columnarRequestCount.addAndGet(isColumnar ? 1 : 0);
            if (isColumnar && route == Route.COLUMNAR_REFUSED) {
              exchange.getRequestBody().readAllBytes();
              exchange.sendResponseHeaders(415, -1);
            } else {
              try {
                int eventCount =
                    saveEvents(
                        exchange,
                        IngestRequest.fromHeaders(
                            contentType, null, OPTIONS, rules, Settings.DEFAULTS),
                        savedRows);
                columnarEventCount.addAndGet(isColumnar ? eventCount : 0);
              } catch (ServiceException e) {
                exchange.sendResponseHeaders(
                    e.getCode().equals("unsupported_media_type") ? 415 : 400, -1);
              }
            }
          }
        });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (EventProducer producer =
        new EventProducer(
            ConnectionConfig.of(List.of(url), "token"),
            new ProducerOptions().setMaxBatchEvents(100))) {
      List<CompletableFuture<SendResult>> futures =
          events.stream()
              .map(
                  event ->
                      route == Route.NDJSON
                          ? producer.sendJson(event.toJson().getBytes(UTF_8))
                          : producer.send(event))
              .toList();
      producer.flush();
      assertThat(columnarRequestCount.get() > 0).isEqualTo(route != Route.NDJSON);
      return new Outcome(
          futures.stream().map(CompletableFuture::join).toList(),
          savedRows.stream().sorted().toList(),
          columnarEventCount.get());
    } finally {
      server.stop(0);
    }
  }

  /** Returns the number of the request's events. */
  private static int saveEvents(
      HttpExchange exchange, IngestRequest request, List<String> savedRows) throws IOException {
    IngestResult result = IngestParser.parse(exchange.getRequestBody(), request);
    for (var encoded : result.batches()) {
      EventBatch batch = BatchCodec.decode(encoded.bytes());
      for (int row = 0; row < batch.getRowCount(); row++) {
        savedRows.add(batch.getIdentityHashes()[row] + " " + batch.getEvent(row));
      }
    }
    byte[] response =
        Json.toBytes(Map.of("accepted", result.acceptedCount(), "errors", result.errors()));
    exchange.sendResponseHeaders(result.rejectedCount() == 0 ? 200 : 422, response.length);
    exchange.getResponseBody().write(response);
    return (int) (result.acceptedCount() + result.rejectedCount());
  }
}
