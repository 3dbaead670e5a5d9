package com.caravel.adrollup.ingest;

import static com.caravel.adrollup.ingest.IngestFixture.NOW_MS;
import static com.caravel.adrollup.ingest.IngestFixture.assertRefused;
import static com.caravel.adrollup.ingest.IngestFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueConversionsTest {
  private static final String HEADER = "event_id,event_time,advertiser,type\n";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          epoch_seconds | 1800000000 | 0
          epoch_seconds | 1800000000.0 | 0
          epoch_seconds | 1800000000.123 | 123
          epoch_millis | 1800000000123 | 123
          epoch_micros | 1800000000123999 | 123
          epoch_micros | 1800000000123999.0 | 123
          epoch_nanos | 1800000000123999999 | 123
          yyyyMMddHHmmssSSS | 20270115090000123 | 123
          yyMMddHH | 27011509 | 0
          yyyyMMdd | 20270115 | -32400000
          """)
  void readsANumberOfTheStatedFormatFromCsvAndJson(String format, String time, long offsetMs)
      throws IOException {
    Map<String, String> parameters = Map.of("time_format", format, "time_zone", "Europe/Berlin");
    Event expected = Event.builder("a", NOW_MS + offsetMs, EventType.CLICK, 7).build();
    String json =
        "{'event_id':'a','event_time':%s,'type':'click','advertiser':7}\n".replace('\'', '"');
    for (String text :
        new String[] {
          HEADER + "a," + time + ",7,click\n",
          json.formatted(time),
          json.formatted('"' + time + '"')
        }) {
      // Repeated lines reach the parser's path for a learned layout.
      String lines = text.startsWith("{") ? text.repeat(50) : text;
      FileResult result = FileResult.readFile(lines, parameters);
      assertThat(result.getErrors()).as(text).isEmpty();
      assertThat(result.getEvents()).as(text).containsOnly(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          dd/MMM/yy hh:mm a XX | 15/JAN/27 01:30 PM +0530 |
          yyyy-MM-dd HH:mm z | 2027-01-15 08:00 UTC |
          yyyy-MM-dd HH:mm z | 2027-01-15 13:30 IST | ambiguous_time
          yyyyMMddHH | 2027011508 | time_zone_required
          yyyyMMddHHX | 2027023008Z | invalid_event_time
          yyyyMMddHHX | 2027-01-15T08:00:00Z | invalid_event_time
          epoch_micros | 1800000000000 | invalid_event_time
          epoch_nanos | 1800000000000000000.0 | invalid_event_time
          epoch_seconds | 9223372036854775807 | invalid_event_time
          """)
  void acceptsOnlyTimesWithOneReadingInTheStatedFormat(String format, String time, String code)
      throws IOException {
    FileResult result =
        FileResult.readFile(HEADER + "a," + time + ",7,click\n", Map.of("time_format", format));
    if (code == null) {
      assertThat(result.getEvents()).containsExactly(createEvent("a").build());
    } else {
      assertThat(result.getErrorCodes()).containsExactly(code);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "%Y%m%d",
        "YYYYMMddHH",
        "yyyymmdd",
        "yyyyMMddhhmm",
        "yyyyMMdd mm",
        "HH:mm",
        "seconds"
      })
  void refusesAPatternThatLosesAField(String pattern) {
    assertRefused(
        "invalid_parameter", () -> ReadOptions.fromParameters(Map.of("time_format", pattern)::get));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          map_values | 1=click
          map_values | kind:1=click
          map_values | type:1=click,type:1=impression
          map | ts
          map | ts=time
          default | type=click,type=impression
          """)
  void refusesAMalformedEntry(String parameter, String value) {
    assertRefused(
        "invalid_parameter", () -> ReadOptions.fromParameters(Map.of(parameter, value)::get));
  }

  @ParameterizedTest
  @ValueSource(strings = {"epoch_seconds", "epoch_micros"})
  void namesTheStatedUnitForATimeInAnother(String format) throws IOException {
    assertThat(
            FileResult.readFile(
                    HEADER + "a," + NOW_MS + ",7,click\n", Map.of("time_format", format))
                .getErrors())
        .singleElement()
        .matches(error -> error.detail().contains(format));
  }

  @Test
  void mapsValuesOnceInEveryFormat() throws IOException {
    Map<String, String> parameters =
        Map.of(
            "map", "ts=event_time",
            "default", "advertiser=7",
            "map_values", "type:2=click,country:UK=GB,country:GB=XX,region:-=,campaign:0=9");
    String json =
        "{'event_id':'a','ts':%d,'type':2,'country':'UK','region':'-','campaign':0,'os':'UK'}\n"
            .formatted(NOW_MS)
            .replace('\'', '"');
    String csv =
        "event_id,ts,type,country,region,campaign,os\na,%d,2,UK,-,0,UK\n".formatted(NOW_MS);
    for (String text : new String[] {json.repeat(50), csv}) {
      FileResult result = FileResult.readFile(text, parameters);
      assertThat(result.getErrors()).isEmpty();
      assertThat(result.getEvents())
          .containsOnly(createEvent("a").setCountry("GB").setCampaign(9).setOs("UK").build());
    }
  }

  @Test
  void rejectsAMappedLastCellThatMayBeTruncated() throws IOException {
    assertThat(
            FileResult.readFile(
                    HEADER + "a," + NOW_MS + ",7,1",
                    Map.of("map_values", "type:1=impression,type:12=click"))
                .getErrorCodes())
        .containsExactly("unterminated_row");
  }
}
