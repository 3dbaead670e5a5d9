package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Compares the fast path with the general parser, which reads every line that starts with a space.
 * Latin-1 strings stand for bytes. The properties fuzz.seed and fuzz.bodies select a longer run.
 */
final class FlatLineParserTest {
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int BODY_COUNT = Integer.getInteger("fuzz.bodies", 100);
  private static final List<String> KEYS =
      List.of(
          "revision", "void", "reason", "saved_at", "os", "note", "an_ignored_key_of_30_letters");
  private static final List<String> VALUES =
      List.of(
          """
          0 -0 00 01 -01 - -1 1.0 1e3 12345678 1234567812345678 65535 65536 9223372036854775807
          9223372036854775808 -9223372036854775807 -9223372036854775808 -9223372036854775809
          18446744073709551617 123456781234567812345678 1800000000 null nul nulll true false fals
          truee "" "7" "click" "CLICK" "clicks" "impression" "impressioN" "NULL" "-" [] {} [1,{}]
          "2027-01-15T08:00:00Z" "\\u0063lick" "\340\237\277" "\340\240\200" "\357\277\277"
          "\360\217\277\277" "\364\217\277\277" "\302\200" "\301\277" "\355\237\277" "\200"
          """
              .split("[ \n]"));
  private static final List<Map<String, String>> PARAMETERS =
      List.of(
          Map.of(),
          Map.of("ignore_fields", "note,an_ignored_key_of_30_letters"),
          Map.of("ignore_fields", "os,cost_micros"),
          Map.of("null_text", "click"));

  @Test
  void agreesWithTheGeneralParser() throws IOException {
    Random random = new Random(SEED);
    int acceptedCount = 0;
    int rejectedCount = 0;
    for (int index = 0; index < BODY_COUNT; index++) {
      List<String> lines = new ArrayList<>();
      for (int lineCount = 1 + random.nextInt(400); lines.size() < lineCount; ) {
        String line = pickElement(JsonConformanceTest.LINES, random);
        lines.add(random.nextBoolean() ? line : mutateLine(line, random));
      }
      String body = String.join(random.nextInt(4) == 0 ? "\r\n" : "\n", lines);
      body = body.substring(0, body.length() - (random.nextBoolean() ? random.nextInt(9) : 0));
      body += random.nextBoolean() ? "\n" : "";
      Map<String, String> parameters = pickElement(PARAMETERS, random);
      EventRules rules = random.nextBoolean() ? IngestFixture.LIVE : IngestFixture.BACKFILL;

      IngestResult actual = parseBody(body, parameters, rules);
      IngestResult expected = parseBody(" " + body.replace("\n", "\n "), parameters, rules);

      assertThat(actual.errors()).as("seed=%d, body=%d", SEED, index).isEqualTo(expected.errors());
      assertThat(IngestFixture.decodeEvents(actual))
          .as("seed=%d, body=%d", SEED, index)
          .isEqualTo(IngestFixture.decodeEvents(expected));
      acceptedCount += actual.acceptedCount();
      rejectedCount += actual.rejectedCount();
    }
    assertThat(acceptedCount).isGreaterThan(50 * BODY_COUNT);
    assertThat(rejectedCount).isGreaterThan(20 * BODY_COUNT);
  }

  @Test
  void takesCommonSpellingsInAnyKeyOrder() {
    EventRecord event = new EventRecord(ReadOptions.DEFAULTS, EventRules.UNRESTRICTED);
    JsonEventParser generalParser = new JsonEventParser(event);
    generalParser.configure(ReadOptions.DEFAULTS);
    FlatLineParser parser = new FlatLineParser(generalParser, event);
    parser.configure(ReadOptions.DEFAULTS);
    Random random = new Random(SEED);
    for (String line : JsonConformanceTest.LINES.subList(0, 300)) {
      if (line.contains("\\")) {
        continue;
      }
      List<String> members = splitMembers(line);
      members.addAll(List.of("\"void\":false", "\"revision\":null", "\"saved_at\":-5"));
      Collections.shuffle(members, random);
      String spaced = joinMembers(members).replace(",\"", ", \"").replace("\":", "\": ") + "\r";
      for (String text : List.of(line, joinMembers(members), spaced, " " + line)) {
        byte[] bytes =
            Arrays.copyOf(text.getBytes(ISO_8859_1), text.length() + Utf8Buffer.PADDING_BYTES);
        event.clear();
        assertThat(parser.parseObject(bytes, 0, text.length()))
            .as(text)
            .isEqualTo(text.startsWith(" ") ? FlatLineParser.UNSUPPORTED : text.length());
      }
    }
  }

  @Test
  void findsEveryStopByteAtEveryOffset() {
    for (int value = 0; value < 256; value++) {
      boolean isStop = value < ' ' || value == '"' || value == '\\' || value > 0x7F;
      for (int offset = 1; offset < 70; offset++) {
        byte[] bytes = new byte[71 + Long.BYTES];
        Arrays.fill(bytes, 1, 70, (byte) (offset % 2 == 0 ? ' ' : 0x7F));
        bytes[offset] = (byte) value;
        int expected = isStop ? offset : 70;
        assertThat(StringScanner.findStop(bytes, 1, 71)).isEqualTo(expected);
      }
    }
  }

  private static String mutateLine(String line, Random random) {
    List<String> members = splitMembers(line);
    int index = random.nextInt(members.size());
    String key = members.get(index).substring(0, members.get(index).indexOf(':') + 1);
    switch (random.nextInt(8)) {
      case 0 -> Collections.shuffle(members, random);
      case 1 -> members.remove(index);
      case 2 ->
          members.add(
              index, "\"%s\":%s".formatted(pickElement(KEYS, random), pickElement(VALUES, random)));
      case 3 -> members.set(index, key + pickElement(VALUES, random));
      case 4 -> members.set(index, key + '"' + "x".repeat(random.nextInt(3000)) + '"');
      case 5 -> members.replaceAll(member -> " " + member.replaceFirst(":", ": "));
      default -> {}
    }
    StringBuilder text = new StringBuilder(joinMembers(members));
    for (int count = random.nextInt(3); count > 0; count--) {
      int start = random.nextInt(text.length() + 1);
      text.replace(
          start,
          start + random.nextInt(3),
          random.nextInt(4) == 0
              ? String.valueOf((char) random.nextInt(254))
              : pickElement(JsonConformanceTest.FRAGMENTS, random));
    }
    return text.toString();
  }

  private static List<String> splitMembers(String line) {
    return new ArrayList<>(List.of(line.substring(1, line.length() - 1).split(",(?=\"\\w+\":)")));
  }

  private static String joinMembers(List<String> members) {
    return members.stream().collect(Collectors.joining(",", "{", "}"));
  }

  private static <T> T pickElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static IngestResult parseBody(
      String body, Map<String, String> parameters, EventRules rules) throws IOException {
    return IngestFixture.parseBody(
        IngestFixture.NDJSON, body.getBytes(ISO_8859_1), parameters, rules);
  }
}
