package com.caravel.adrollup.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.caravel.adrollup.model.event.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class DumpQuotingTest {
  private static final String COLUMNS = "event_id,event_time,type,advertiser,publisher,placement";
  private static final Map<String, String> PARAMETERS =
      Map.of("quoting", "dump", "columns", COLUMNS);
  private static final String ROW_START = "a\t1800000000000\tclick\t7\t";
  private static final List<String> CHARACTERS =
      List.of("", "\t", "\n", "\r", "\\", ",", "|", "\"", "\0", "n", "\uFFFF");

  static List<Arguments> listTerminators() {
    return List.of(
        Arguments.of("\t", "\n"),
        Arguments.of("\t", "\r\n"),
        Arguments.of(",", "\n"),
        Arguments.of("|", "\r\n"));
  }

  private static Map<String, String> createParameters(String lineEnding) {
    return Map.of(
        "quoting",
        "dump",
        "columns",
        COLUMNS,
        "line_ending",
        lineEnding.equals("\n") ? "lf" : "crlf");
  }

  /** MySQL escapes itself, NUL, and the first character of each terminator. */
  private static String escapeAsMysql(String value, String delimiter, String lineEnding) {
    return value
        .replace("\\", "\\\\")
        .replace("\0", "\\0")
        .replace(delimiter, "\\" + delimiter)
        .replace(lineEnding.substring(0, 1), "\\" + lineEnding.charAt(0));
  }

  private static List<String> listValues() {
    List<String> values = new ArrayList<>();
    for (String first : CHARACTERS) {
      for (String second : CHARACTERS) {
        values.addAll(
            List.of(first + second, "top" + first + second, first + "top" + second + "left"));
      }
    }
    return values;
  }

  @ParameterizedTest
  @MethodSource("listTerminators")
  void eachRowIsEqualOrRejectedWithoutAStatedLineEnding(String delimiter, String lineEnding)
      throws IOException {
    List<String> values = listValues();
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < 5 * values.size(); index++) {
      String cell = escapeAsMysql(values.get(index % values.size()), delimiter, lineEnding);
      text.append(
          index + ROW_START.replace("\t", delimiter) + cell + delimiter + cell + lineEnding);
    }

    FileResult result = FileResult.readFile(text.toString(), PARAMETERS);

    assertThat(result.getEvents()).hasSizeGreaterThan(4 * values.size());
    for (Event event : result.getEvents()) {
      int index = Integer.parseInt(event.eventId().replace("a", ""));
      assertThat(List.of(event.publisher(), event.placement()))
          .containsOnly(values.get(index % values.size()));
    }
    assertThat(result.getErrorCodes())
        .hasSize(5 * values.size() - result.getEvents().size())
        .allMatch("ambiguous_line_ending"::equals);
  }

  @ParameterizedTest
  @MethodSource("listTerminators")
  void readsMysqlOutfiles(String delimiter, String lineEnding) throws IOException {
    List<String> values = listValues();
    StringBuilder text = new StringBuilder();
    for (String value : values) {
      String cell = escapeAsMysql(value, delimiter, lineEnding);
      text.append(ROW_START.replace("\t", delimiter) + cell + delimiter + cell + lineEnding);
    }

    FileResult result =
        FileResult.readFile(text.toString().repeat(5), createParameters(lineEnding));

    assertThat(result.getErrors()).isEmpty();
    assertThat(result.getEvents()).hasSize(5 * values.size());
    for (int index = 0; index < 5 * values.size(); index += values.size()) {
      List<Event> events = result.getEvents().subList(index, index + values.size());
      assertThat(events).map(Event::publisher).isEqualTo(values);
      assertThat(events).map(Event::placement).isEqualTo(values);
    }
  }

  @Test
  void keepsACarriageReturnAtTheEndOfTheFirstRow() throws IOException {
    String text = ROW_START + "\\N\ttop\r\n" + ROW_START + "x\t\\N\n";
    FileResult result = FileResult.readFile(text, createParameters("\n"));
    assertThat(result.getEvents())
        .map(Event::publisher, Event::placement)
        .containsExactly(tuple("", "top\r"), tuple("x", ""));

    FileResult resultWithoutEnding = FileResult.readFile(text, PARAMETERS);
    assertThat(resultWithoutEnding.getErrorCodes()).containsExactly("ambiguous_line_ending");
    assertThat(resultWithoutEnding.getEvents()).map(Event::publisher).containsExactly("x");
  }

  @ParameterizedTest
  @MethodSource("listTerminators")
  void keepsLineBreaksInsideValuesWithoutAStatedLineEnding(String delimiter, String lineEnding)
      throws IOException {
    List<String> values = List.of("top", "top\nleft", "top\rleft", "top\r\nleft", "top\n", "top\r");
    StringBuilder text = new StringBuilder();
    for (String value : values) {
      String cell = escapeAsMysql(value, delimiter, lineEnding);
      text.append(ROW_START.replace("\t", delimiter) + cell + delimiter + cell + lineEnding);
    }
    List<Event> events = FileResult.readFile(text.toString(), PARAMETERS).getEvents();
    assertThat(events).map(Event::publisher).isEqualTo(values);
    assertThat(events).map(Event::placement).isEqualTo(values);
  }

  @Test
  void reportsPhysicalLinesAcrossEscapedLineBreaks() throws IOException {
    FileResult result = FileResult.readFile(ROW_START + "a\\\nb\tc\nd\n", PARAMETERS);
    assertThat(result.getErrors()).map(LineError::line).containsExactly(3L);
  }

  @Test
  void rejectsAnEscapedTerminatorUnlessQuotingIsStated() throws IOException {
    String text = ROW_START + "x\ttop\\\n\n" + ROW_START + "top\\\tleft\t\n";
    assertThat(FileResult.readFile(text, Map.of("columns", COLUMNS)).getErrorCodes())
        .containsExactly("ambiguous_quoting", "ambiguous_quoting");
  }
}
