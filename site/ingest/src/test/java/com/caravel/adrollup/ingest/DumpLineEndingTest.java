package com.caravel.adrollup.ingest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.event.Event;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DumpLineEndingTest {
  private static final String HEADER = "event_time\ttype\tadvertiser\tevent_id";
  private static final String ROW_START = "1800000000000\tclick\t7\t";
  private static final Map<String, String> DUMP = Map.of("quoting", "dump");
  private static final List<String> ENDINGS = List.of("\n", "\r\n", "\r");
  private static final String AMBIGUOUS = "ambiguous_line_ending";

  private static String formatRows(int startIndex, int endIndex, String ending) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> ROW_START + "e" + index + ending)
        .collect(joining());
  }

  private static List<String> listIds(int count) {
    return IntStream.range(0, count).mapToObj(index -> "e" + index).toList();
  }

  private static void assertAllRowsRead(String text, Map<String, String> parameters, int rowCount)
      throws IOException {
    FileResult result = FileResult.readFile(text, parameters);
    assertThat(result.getErrors()).isEmpty();
    assertThat(result.getEvents()).map(Event::eventId).isEqualTo(listIds(rowCount));
  }

  @Test
  void titleAndHeaderMayHaveAnyLineEnding() throws IOException {
    for (String headerEnding : ENDINGS) {
      for (String rowEnding : ENDINGS) {
        assertAllRowsRead("Title\n" + HEADER + headerEnding + formatRows(0, 3, rowEnding), DUMP, 3);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2000})
  void readsLfRowsAfterALongCrlfText(int lfRowCount) throws IOException {
    int rowCount = 2000 + lfRowCount;
    assertAllRowsRead(
        HEADER + "\r\n" + formatRows(0, 2000, "\r\n") + formatRows(2000, rowCount, "\n"),
        DUMP,
        rowCount);
  }

  /** 2,000 rows exceed the prefix from which the line ending is determined. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 2000})
  void noMixOfLineEndingsChangesAnId(int firstRowCount) throws IOException {
    int rowCount = firstRowCount + 3;
    for (String firstEnding : ENDINGS) {
      for (String secondEnding : ENDINGS) {
        for (String blankRow : List.of("", "\n", "\r\n")) {
          String text =
              HEADER
                  + firstEnding
                  + formatRows(0, firstRowCount, firstEnding)
                  + blankRow
                  + formatRows(firstRowCount, rowCount, secondEnding)
                  + blankRow;
          FileResult result = FileResult.readFile(text, DUMP);
          assertThat(result.getEvents()).map(Event::eventId).isSubsetOf(listIds(rowCount));
          assertThat(result.getErrorCodes())
              .hasSize(rowCount - result.getEvents().size())
              .allMatch(AMBIGUOUS::equals);
          assertAllRowsRead(text, Map.of("quoting", "dump", "line_ending", "any"), rowCount);
        }
      }
    }
  }

  @Test
  void carriageReturnAfterANumberIsALineEnding() throws IOException {
    assertAllRowsRead(
        "event_id\tevent_time\ttype\tadvertiser\tcost_micros\n"
            + ("e0\t" + ROW_START + "5\n")
            + ("e1\t" + ROW_START + "\\N\r\n"),
        DUMP,
        2);
  }

  @Test
  void escapedLineFeedShowsThatASingleCarriageReturnIsText() throws IOException {
    String text = HEADER + "\tos\n" + ROW_START + "a\tx\\\n\n" + formatRows(0, 1, "\ty\r\n");
    FileResult result = FileResult.readFile(text, DUMP);
    assertThat(result.getEvents()).map(Event::os).containsExactly("x\n", "y\r");
    assertThat(result.getErrorCodes()).isEmpty();

    assertThat(FileResult.readFile(text.replace("\\\n", ""), DUMP).getErrorCodes())
        .containsExactly(AMBIGUOUS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2000})
  void rejectsEveryCrlfRowThatFollowsAMysqlDump(int mysqlRowCount) throws IOException {
    String text =
        HEADER
            + "\tos\n"
            + formatRows(0, mysqlRowCount, "\tx\\\n\n")
            + formatRows(mysqlRowCount, mysqlRowCount + 2, "\ty\r\n");
    FileResult result = FileResult.readFile(text, DUMP);
    assertThat(result.getEvents()).hasSize(mysqlRowCount).map(Event::os).containsOnly("x\n");
    assertThat(result.getErrorCodes()).containsExactly(AMBIGUOUS, AMBIGUOUS);
  }

  @Test
  void idKeepsACarriageReturnOnlyIfTheLineEndingIsStated() throws IOException {
    String text = HEADER + "\n" + ROW_START + "a\\\n\n" + ROW_START + "b\r\n";
    assertThat(FileResult.readFile(text, DUMP).getErrorCodes()).containsExactly(AMBIGUOUS);
    assertThat(
            FileResult.readFile(text, Map.of("quoting", "dump", "line_ending", "lf")).getEvents())
        .map(Event::eventId)
        .containsExactly("a\n", "b\r");
  }

  @Test
  void lineEndingRequiresDumpQuoting() {
    assertThatThrownBy(() -> FileResult.readFile(HEADER, Map.of("line_ending", "lf")))
        .hasMessageContaining("quoting");
  }
}
