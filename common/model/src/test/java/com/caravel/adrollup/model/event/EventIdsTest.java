package com.caravel.adrollup.model.event;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventIdsTest {
  @ParameterizedTest
  @CsvSource({
    "123e4567-e89b-12d3-a456-426614174000, 17",
    "123E4567-E89B-12D3-A456-426614174000, 17",
    "123E4567-e89b-12d3-a456-426614174000, 37",
    "0123456789abcdef, 9",
    "ABC, 3",
    "0, 2",
    "é, 3"
  })
  void packsHexadecimalText(String id, int expectedLength) {
    assertThat(EventIds.encode(id)).hasSize(expectedLength);
  }

  @Test
  void selectsTheSpecifiedTagForEveryByteAtEveryOffset() {
    String uuid = "01234567-89ab-cdef-0123-456789abcdef";
    byte[] encoded = new byte[EventIds.MAX_ENCODED_BYTES];
    for (String id :
        List.of(
            uuid, uuid.toUpperCase(Locale.ROOT), "9".repeat(18), "f".repeat(19), "A0".repeat(8))) {
      for (int offset = 0; offset < id.length(); offset++) {
        for (int value = 0; value < 256; value++) {
          byte[] bytes = id.getBytes(StandardCharsets.ISO_8859_1);
          bytes[offset] = (byte) value;
          String text = new String(bytes, StandardCharsets.ISO_8859_1);
          int end = EventIds.encode(bytes, 0, bytes.length, encoded, 0);
          assertThat((int) encoded[0]).as(text).isEqualTo(computeExpectedTag(text));
          if (value < 0x80) {
            assertThat(EventIds.decode(encoded, 0, end)).isEqualTo(text);
          }
        }
      }
    }
  }

  private static int computeExpectedTag(String text) {
    String shape = text.replaceAll("[0-9a-fA-F]", "0");
    boolean isUuid = shape.equals("00000000-0000-0000-0000-000000000000");
    boolean hasUpperCase = !text.equals(text.toLowerCase(Locale.ROOT));
    if (!(isUuid || shape.matches("0+"))
        || (hasUpperCase && !text.equals(text.toUpperCase(Locale.ROOT)))) {
      return 0;
    }
    return (isUuid ? 2 : 4 + 2 * (text.length() % 2)) + (hasUpperCase ? 1 : 0);
  }

  @Test
  void restoresEveryText() {
    Random random = new Random(1);
    List<String> alphabets = List.of("0", "01", "0af9", "0AF9", "0aF", "0a-", "fg`/:@Gé");
    for (int iteration = 0; iteration < 20_000; iteration++) {
      String alphabet = alphabets.get(random.nextInt(alphabets.size()));
      String template =
          random.nextBoolean()
              ? "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx"
              : "x".repeat(1 + random.nextInt(alphabet.contains("é") ? 32 : 64));
      StringBuilder id = new StringBuilder();
      template
          .chars()
          .forEach(
              symbol ->
                  id.append(
                      symbol == '-' ? '-' : alphabet.charAt(random.nextInt(alphabet.length()))));
      byte[] encoded = EventIds.encode(id.toString());
      assertThat(EventIds.isWellFormed(encoded, 0, encoded.length)).isTrue();
      assertThat(EventIds.decode(encoded, 0, encoded.length)).isEqualTo(id.toString());
    }
  }
}
