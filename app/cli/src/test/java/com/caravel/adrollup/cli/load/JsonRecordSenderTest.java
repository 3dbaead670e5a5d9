package com.caravel.adrollup.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.input.ValueOptions;
import com.caravel.adrollup.client.AdEvent;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.schema.SchemaRules;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class JsonRecordSenderTest {
  private static final String EVENT =
      new AdEvent("a", 1_800_000_000_000L, AdEvent.Type.CLICK, 7).setCountry("IN").toJson();
  private static final String EXTENDED_EVENT = EVENT.replace("}", ",\"trace\":[1]}");

  @Test
  void parsesAnEventWithoutItsIgnoredFields() {
    assertThat(parseRecord(EXTENDED_EVENT + "\n", "--ignore-fields=trace").getEvent())
        .extracting(AdEvent::toJson)
        .isEqualTo(EVENT);
  }

  @Test
  void parsesNothingFromARecordThatIsNotExactlyOneValidEvent() {
    for (String json : List.of("", "{}", EXTENDED_EVENT, EVENT + "\n" + EVENT, EVENT + "\nx")) {
      assertThat(parseRecord(json).getEvent()).as(json).isNull();
      assertThat(parseRecord(json, "--time-format=epoch_millis").getEvent()).as(json).isNull();
    }
  }

  @Test
  void appliesTheStatedConversionsToARecordOfSeveralLines() {
    String json =
        """
        {"event_id": "a", "ts": 1800000000000123,
         "type": 2, "country": "IN"}""";
    assertThat(
            parseRecord(
                    json,
                    "--map=ts=event_time",
                    "--time-format=epoch_micros",
                    "--map-values=type:1=impression,type:2=click",
                    "--default=advertiser=7")
                .getEvent())
        .extracting(AdEvent::toJson)
        .isEqualTo(EVENT);
  }

  /** The site would accept this record, whose time is not in the stated format. */
  @Test
  @SuppressWarnings("NullAway") // The record must not reach a producer.
  void rejectsARecordThatOnlyTheStandardReadingAccepts() {
    JsonRecordSender sender = createSender("--time-format=yyyyMMddHHmmssX");
    assertThat(sender.sendRecord(null, EVENT.getBytes(UTF_8)).join().code())
        .isEqualTo("invalid_event_time");
    assertThat(sender.getRejectedCount()).isEqualTo(1);
  }

  @Test
  @SuppressWarnings("NullAway") // The record must not reach a producer.
  void readsTheSchemaBeforeItRejectsAnUnknownField() {
    ValueOptions options = new ValueOptions();
    new CommandLine(options).parseArgs("--time-format=epoch_millis");
    Schema schema = SchemaRules.createSchema("{\"amounts\": {\"fee\": {\"money\": true}}}", 0);
    JsonRecordSender sender = new JsonRecordSender(options, Schema.BUILT_IN, () -> schema);

    assertThat(
            sender
                .sendRecord(null, EVENT.replace("}", ",\"fee\":\"x\"}").getBytes(UTF_8))
                .join()
                .code())
        .isEqualTo("invalid_value");
    String event = EVENT.replace("}", ",\"fee\":5}");
    assertThat(sender.parseRecord(event.getBytes(UTF_8)).getEvent())
        .extracting(AdEvent::toJson)
        .isEqualTo(event);
  }

  private static JsonRecordSender.ParsedRecord parseRecord(String json, String... arguments) {
    return createSender(arguments).parseRecord(json.getBytes(UTF_8));
  }

  private static JsonRecordSender createSender(String... arguments) {
    ValueOptions options = new ValueOptions();
    new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments);
    return new JsonRecordSender(options, Schema.BUILT_IN, () -> Schema.BUILT_IN);
  }
}
