package com.caravel.adrollup.testing.history.check;

import static com.caravel.adrollup.testing.history.check.Findings.Violation.EXCESS_EVENTS;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.MISSING_EVENTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import com.caravel.adrollup.testing.history.record.Part;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Response;
import com.caravel.adrollup.testing.history.record.Variant;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants defects in the entries of further writers and of the PostgreSQL protocol. */
class FurtherClientChecksTest extends HistoryTestBase {
  private static final Part OTHER =
      new Part(new Block(2, 43, 5, START_MS, 1000), Variant.ORIGINAL, Part.ALL_SLICES);

  @ParameterizedTest
  @CsvSource({"0,0,true", "0,1,false", "1,100,true", "1,101,false"})
  void allowsTheClockOffsetOnlyForFurtherWriters(int writer, int sentAfterAnswerMs, boolean valid)
      throws IOException {
    entries.set(0, new HistoryEntry.Header(List.of("east"), 5000, 100));
    addRead(13, formatAnswer(Grouping.CREATIVE, 12, parseEvents(ORIGINAL, OTHER)));
    long answerTimeMs = ((HistoryEntry.Read) entries.getLast()).response().timeMs();
    entries.add(
        new HistoryEntry.Write(
            writer * HistoryEntry.Write.IDS_PER_WRITER,
            answerTimeMs + sentAfterAnswerMs,
            "east",
            "east-1",
            List.of(OTHER),
            false));
    assertThat(findViolations().contains(EXCESS_EVENTS)).isEqualTo(!valid);
  }

  @Test
  void requiresImportedWritesInEarlierAnswers() throws IOException {
    Path mainHistory = writeHistory();
    entries.clear();
    addWrite(5, 40, OTHER);
    try (HistoryFile history = new HistoryFile(mainHistory)) {
      history.appendWrites(writeHistory());
    }
    assertThat(HistoryChecker.checkHistory(mainHistory).getViolations()).contains(MISSING_EVENTS);
  }

  @Test
  void readsAnAnswerOfOver20Megabytes() throws IOException {
    addRead(
        13, formatAnswer(Grouping.CREATIVE, 12, parseEvents(ORIGINAL)) + " ".repeat(21_000_000));
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void keepsRevenuesBeyond64BitsExact() {
    BigInteger revenue = BigInteger.valueOf(Long.MAX_VALUE);
    BigInteger triple = revenue.multiply(BigInteger.valueOf(3));
    Sums sum = parseRevenue(revenue).plus(parseRevenue(revenue)).plus(parseRevenue(revenue));
    assertThat(sum)
        .isEqualTo(parseRevenue(triple))
        .isNotEqualTo(parseRevenue(BigInteger.valueOf(triple.longValue())));
    assertThat(sum.plus(parseRevenue(triple.negate()))).isEqualTo(Sums.ZERO);
  }

  private static Sums parseRevenue(BigInteger revenue) {
    return Sums.parseRow(
        Json.MAPPER
            .createObjectNode()
            .put("impressions", 0)
            .put("clicks", 0)
            .put("conversions", 0)
            .put("cost_micros", 0)
            .put("revenue_micros", revenue));
  }

  @Test
  void rejectsWireResultThatLacksEvents() throws IOException {
    String body = formatAnswer(Grouping.CREATIVE, 12, parseEvents(UNCHANGED));
    long timeMs = START_MS + 13_000;
    Query query = Query.selectAll(Grouping.CREATIVE, false, START_MS);
    entries.add(
        new HistoryEntry.WireRead(
            new HistoryEntry.Read(
                timeMs, "central-1", false, query, new Response(timeMs, 200, null, body))));
    assertThat(findViolations()).contains(MISSING_EVENTS);
  }
}
