package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TruncatedCsvTest {
  private static final Map<String, String> PARAMETERS =
      Map.of("time_zone", "UTC", "ignore_fields", "note");

  /** The last value of each row is cell. */
  private static String createText(String column, String cell, int rowCount) {
    Map<String, String> cells =
        new HashMap<>(
            Map.of(
                "event_id", "a",
                "event_time", "1800000000000",
                "type", "click",
                "advertiser", "7",
                "revision", "1"));
    cells.remove(column);
    return String.join(",", cells.keySet())
        + ("," + column + "\n")
        + (String.join(",", cells.values()) + "," + cell + "\n").repeat(rowCount);
  }

  private static ReadOptions createOptions(String quoting) {
    Map<String, String> parameters = new HashMap<>(PARAMETERS);
    parameters.put("quoting", quoting);
    return ReadOptions.fromParameters(parameters::get);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      standard  | cost_micros | 250000                        | false
      standard  | cost_micros | "250000"                      | true
      standard  | event_id    | abc                           | false
      standard  | placement   | 北京                          | false
      standard  | placement   | "a""b"                        | false
      backslash | placement   | "a\\"b"                       | true
      dump      | placement   | a\\tb                         | false
      dump      | cost_micros | 250000                        | false
      standard  | note        | abc                           | true
      standard  | cost_micros | 250000,                       | true
      standard  | type        | conversion                    | true
      standard  | void        | true                          | true
      standard  | event_time  | 1799999999123                 | true
      standard  | event_time  | 1799999999.123                | false
      standard  | event_time  | 2027-01-15T08:00:01.123Z      | true
      standard  | event_time  | 2027-01-15T08:00:01.123+05:30 | true
      standard  | event_time  | 15-01-2027 08:00 -0530        | true
      standard  | event_time  | 2027-01-15 08:00:01.123       | false
      """)
  void savesNoTruncatedValue(String quoting, String column, String cell, boolean isProvablyWhole)
      throws IOException {
    ReadOptions options = createOptions(quoting);
    String text = createText(column, cell, 2);
    // Under a header with spaces, a row with spaces and an extra cell is rejected.
    int start = cell.endsWith(",") ? text.indexOf('\n') : 0;
    String otherText =
        text.substring(0, start)
            + text.substring(start).replace(",", quoting.equals("backslash") ? ";" : ", ");
    for (String variant :
        Stream.of(text, otherText)
            .flatMap(lfText -> Stream.of("\n", "\r\n", "\r").map(end -> lfText.replace("\n", end)))
            .toList()) {
      byte[] content = variant.getBytes(UTF_8);
      List<Event> expectedEvents = FileResult.readFile(content, options).getEvents();
      assertThat(expectedEvents).hasSize(2);
      List<String> lines = variant.lines().toList();
      int lastRowEnd = content.length - (variant.endsWith("\r\n") ? 2 : 1);
      int lastRowStart = lastRowEnd - lines.getLast().getBytes(UTF_8).length;
      for (int length = lastRowStart + 1; length <= lastRowEnd; length++) {
        FileResult result = new FileResult();
        boolean hasFailed;
        try {
          result.readContent(Arrays.copyOf(content, length), new EventFiles(null, UTF_8, options));
          hasFailed = !result.getErrors().isEmpty();
        } catch (ServiceException e) {
          assertThat(e.getCode()).isEqualTo("malformed_csv");
          hasFailed = true;
        }
        assertThat(result.getEvents())
            .as("%s", new String(content, 0, length, UTF_8))
            .isEqualTo(expectedEvents.subList(0, hasFailed ? 1 : 2));
        if (length == lastRowEnd) {
          assertThat(hasFailed).as(variant).isEqualTo(!isProvablyWhole);
        }
      }
    }
  }

  @Test
  void acceptsAnUnterminatedRowOfAFileThatIsStatedToBeComplete() throws IOException {
    FileResult result = new FileResult();
    result.readContent(
        createText("cost_micros", "25", 2).strip().getBytes(UTF_8),
        new EventFiles(null, UTF_8, ReadOptions.DEFAULTS, /* areFilesComplete= */ true));

    assertThat(result.getEvents()).map(Event::costMicros).containsExactly(25L, 25L);
  }

  @Test
  void namesTheCauseAndTheRemedyAfterManyRows() throws IOException {
    FileResult result =
        FileResult.readFile(createText("cost_micros", "25", 5000).strip(), PARAMETERS);

    assertThat(result.getEvents()).hasSize(4999);
    assertThat(result.getErrors())
        .singleElement()
        .asString()
        .contains("5001", "unterminated_row", "cost_micros", "line break", "--assume-complete");
  }
}
