package com.caravel.adrollup.ingest;

import static com.caravel.adrollup.ingest.IngestFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class W3cLogReaderTest {
  private static final Map<String, String> PARAMETERS =
      Map.of("map", "request-id=event_id", "default", "type=click", "ignore_fields", "c-ip");

  @ParameterizedTest
  @ValueSource(strings = {"\t", " "})
  void followsTheFieldsOfConcatenatedLogs(String delimiter) throws IOException {
    String log =
        """
        #Version: 1.0
        #Remark: a 5" screen
        #Fields: date time c-ip request-id advertiser country
        2027-01-15|08:00:00|10.0.0.1|a|7|-
        2027-01-15|08:00:00|10.0.0.1|b|7|SE
        #Date: 2027-01-15 08:00:00
        #Fields: request-id advertiser time date
        c|7|08:00:00|2027-01-15
        """;
    FileResult result =
        FileResult.readFile(log.replace("|", delimiter).replace("\n", "\r\n"), PARAMETERS);
    assertThat(result.getErrors()).isEmpty();
    assertThat(result.getEvents())
        .containsExactly(
            createEvent("a").build(),
            createEvent("b").setCountry("SE").build(),
            createEvent("c").build());
  }

  @Test
  void readsLocalTimesAndQuotedValues() throws IOException {
    String log =
        """
        #Fields: date time event_id advertiser type os
        2027-01-15 09:00:00 a 7 click "Windows 11"
        """;
    assertThat(FileResult.readFile(log, Map.of("time_zone", "Europe/Berlin")).getEvents())
        .containsExactly(createEvent("a").setOs("Windows 11").build());
  }

  @Test
  void rejectsEveryLineThatIsNeitherADirectiveNorAWholeEntry() throws IOException {
    String log =
        """
        #Fields: request-id event_time advertiser
        #a\t1800000000000\t7
        b\t1800000000000
        c\t1800000000000\t7
        d\t1800000000000\t7""";
    FileResult result = FileResult.readFile(log, PARAMETERS);
    assertThat(result.getEvents()).containsExactly(createEvent("c").build());
    assertThat(result.getErrors().stream().map(error -> error.line() + " " + error.code()))
        .containsExactly("2 malformed_csv", "3 wrong_column_count", "5 unterminated_row");
  }
}
