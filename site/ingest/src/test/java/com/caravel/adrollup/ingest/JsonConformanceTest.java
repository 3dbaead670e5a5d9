package com.caravel.adrollup.ingest;

import static com.caravel.adrollup.ingest.IngestFixture.decodeEvents;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the JSON readers with Jackson on mutated events. Latin-1 strings stand for bytes. */
final class JsonConformanceTest {
  private static final JsonMapper REFERENCE =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();
  static final List<String> FRAGMENTS =
      List.of(
          "",
          "",
          "\"",
          ",",
          ":",
          "{",
          "}",
          "[",
          "]",
          " ",
          "\t",
          "\r",
          "\0",
          "\f",
          "0",
          "9",
          "-",
          "+",
          ".",
          "e",
          "/",
          ".0",
          "e1",
          "null",
          "true",
          "\\",
          "\\\"",
          "\\/",
          "\\n",
          "\\u00e9",
          "\\u0061",
          "\\ud83d\\ude00",
          "\\ud83d",
          "\\ude00",
          "\\u12",
          "\303\251",
          "\360\237\230\200",
          "\303",
          "\377",
          "\300\200",
          "\355\240\200",
          "\364\220\200\200",
          "\177");
  static final List<String> LINES =
      new String(
              new DeliveryPlan(
                      new EventGenerator(
                          7, 2_000, IngestFixture.NOW_MS - 1_000, IngestFixture.NOW_MS),
                      2_000)
                  .toNdjson(0),
              ISO_8859_1)
          .lines()
          .toList();

  @Test
  void agreesOnSyntaxAndValues() throws IOException {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int index = 0; index < 20_000; index++) {
      StringBuilder mutated = new StringBuilder(LINES.get(index % LINES.size()));
      int start = random.nextInt(1, mutated.length() + 1);
      mutated.replace(
          start, start + random.nextInt(3), FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
      byte[] line = mutated.toString().getBytes(ISO_8859_1);
      JsonNode expected = parseStrictly(line);
      IngestResult result = parseBody(line, InputFormat.NDJSON, UTF_8);
      if (result.acceptedCount() == 1) {
        acceptedCount++;
        assertThat(expected).as("%s", mutated).isNotNull();
        assertEqualValues(decodeEvents(result).getFirst(), expected);
      } else if (expected != null) {
        assertThat(result.errors().getFirst().code())
            .as("%s", mutated)
            .isNotIn("malformed_json", "invalid_text");
      }
    }
    assertThat(acceptedCount).isGreaterThan(1_000);
  }

  @Test
  void rejectsOnlyTheInvalidElementsOfALongArray() throws IOException {
    List<String> invalidMembers =
        List.of(
            "\"revision\":1.5",
            "\"revision\":99999999999999999999",
            "\"os\":\"a\377\"",
            "\"os\":\"\\ud800\"",
            "\"\377\":[{}]");
    Random random = new Random(2);
    List<String> elements = new ArrayList<>();
    List<Long> invalidPositions = new ArrayList<>();
    for (String line : LINES) {
      elements.add(line);
      if (random.nextInt(3) == 0) {
        elements.add(
            random.nextInt(6) == 0
                ? "1".repeat(500)
                : "{"
                    + invalidMembers.get(random.nextInt(invalidMembers.size()))
                    + ","
                    + line.substring(1));
        invalidPositions.add((long) elements.size());
      }
    }
    IngestResult result =
        parseBody(
            ("[" + String.join(" ,\n", elements) + "]").getBytes(ISO_8859_1),
            InputFormat.JSON,
            UTF_8);
    assertThat(result.errors()).extracting(LineError::line).isEqualTo(invalidPositions);
    assertThat(decodeEvents(result)).isEqualTo(parseLines());
  }

  @Test
  void transcodesOtherCharsets() throws IOException {
    String text = new String(String.join("\n", LINES).getBytes(ISO_8859_1), UTF_8);
    assertThat(
            decodeEvents(
                parseBody(("\uFEFF" + text).getBytes(UTF_16LE), InputFormat.NDJSON, UTF_16LE)))
        .isEqualTo(parseLines());
    byte[] unmappable = IngestFixture.createLine("a\201").getBytes(ISO_8859_1);
    assertThat(
            IngestFixture.listErrors(
                parseBody(unmappable, InputFormat.NDJSON, Charset.forName("windows-1252"))))
        .containsExactly("1 invalid_text");
    assertThat(
            IngestFixture.listErrors(
                parseBody(unmappable, InputFormat.JSON, Charset.forName("windows-1252"))))
        .containsExactly("1 invalid_text");
  }

  private static List<Event> parseLines() throws IOException {
    List<Event> events =
        decodeEvents(
            parseBody(String.join("\n", LINES).getBytes(ISO_8859_1), InputFormat.NDJSON, UTF_8));
    assertThat(events).hasSameSizeAs(LINES);
    return events;
  }

  /** Returns null unless line is valid UTF-8 and valid JSON without a lone surrogate. */
  private static JsonNode parseStrictly(byte[] line) {
    try {
      JsonNode node =
          REFERENCE.readTree(UTF_8.newDecoder().decode(ByteBuffer.wrap(line)).toString());
      return UTF_8.newEncoder().canEncode(node.toString()) ? node : null;
    } catch (IOException e) {
      return null;
    }
  }

  private static void assertEqualValues(Event event, JsonNode expected) {
    assertThat(event.eventId()).isEqualTo(expected.get("event_id").asText());
    BigDecimal time = toDecimal(expected.get("event_time"));
    boolean isInSeconds = time.longValue() < 10_000_000_000L;
    assertThat(event.eventTimeMs())
        .isEqualTo(time.movePointRight(isInSeconds ? 3 : 0).longValueExact());
    assertThat(toDecimal(expected.get("cost_micros")).longValueExact())
        .isEqualTo(event.costMicros());
    assertThat(toDecimal(expected.get("revenue_micros")).longValueExact())
        .isEqualTo(event.revenueMicros());
    for (Dimension dimension : Dimension.BUILT_IN) {
      JsonNode value = expected.get(dimension.getFieldName());
      if (event.getValue(dimension) instanceof Long actual) {
        assertThat(actual).isEqualTo(toDecimal(value).longValueExact());
      } else {
        assertThat(event.getValue(dimension)).isEqualTo(value.asText());
      }
    }
  }

  private static BigDecimal toDecimal(JsonNode number) {
    return new BigDecimal(number.asText());
  }

  private static IngestResult parseBody(byte[] body, InputFormat format, Charset charset)
      throws IOException {
    return IngestParser.parse(
        new ByteArrayInputStream(body),
        new IngestRequest(
            format,
            charset,
            ContentEncoding.IDENTITY,
            ReadOptions.DEFAULTS,
            EventRules.UNRESTRICTED,
            body.length));
  }
}
