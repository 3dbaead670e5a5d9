package com.caravel.adrollup.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.client.AdEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonRecordSenderTest {
  private static final String EVENT =
      new AdEvent("a", 1_800_000_000_000L, AdEvent.Type.CLICK, 7).setCountry("IN").toJson();
  private static final String EXTENDED_EVENT = EVENT.replace("}", ",\"trace\":[1]}");

  @Test
  void parsesAnEventWithoutItsIgnoredFields() {
    assertThat(
            new JsonRecordSender(List.of("trace"))
                .parseRecord((EXTENDED_EVENT + "\n").getBytes(UTF_8)))
        .extracting(AdEvent::toJson)
        .isEqualTo(EVENT);
  }

  @Test
  void parsesNothingFromARecordThatIsNotExactlyOneValidEvent() {
    for (String json : List.of("", "{}", EXTENDED_EVENT, EVENT + "\n" + EVENT, EVENT + "\nx")) {
      assertThat(new JsonRecordSender(List.of()).parseRecord(json.getBytes(UTF_8)))
          .as(json)
          .isNull();
    }
  }
}
