package com.caravel.adrollup.model.event;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
