package com.caravel.adrollup.testing.history.check;

import static com.caravel.adrollup.testing.history.check.Findings.Violation.DIVERGED_REPLICA;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.EXCESS_EVENTS;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.INCOMPLETE_HISTORY;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.INVALID_RESPONSE;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.MISSING_EVENTS;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.WRONG_COMPLETENESS;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.WRONG_RANKING;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.WRONG_REVISIONS;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.WRONG_SUMS;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import com.caravel.adrollup.testing.history.record.LogPosition;
import com.caravel.adrollup.testing.history.record.Part;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Ranking;
import com.caravel.adrollup.testing.history.record.Response;
import com.caravel.adrollup.testing.history.record.Variant;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** Adds one defect at a time to the writes and reports of a correct history. */
class HistoryCheckerTest extends HistoryTestBase {
  @Test
  void acceptsAnySubsetOfWritesAfterTheWatermark() throws IOException {
    addRead(13, formatAnswer(Grouping.CREATIVE, 11, List.of()));
    addRead(13, formatAnswer(Grouping.CREATIVE, 11, parseEvents(ORIGINAL).subList(3, 17)));
    addRead(22, formatAnswer(Grouping.CREATIVE, 19, parseEvents(ORIGINAL)));
    addRead(22, formatAnswer(Grouping.CREATIVE, 19, parseEvents(UNCHANGED, REVISED)));
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void rejectsOriginalThatWasSavedAfterAConflict() throws IOException {
    addWrite(8, 5, COSTLIER);

    assertThat(findViolations()).contains(EXCESS_EVENTS, DIVERGED_REPLICA);
  }

  @Test
  void revisesSliceWhoseConflictingRequestsOverlapped() throws IOException {
    addWrite(9, 5, COSTLIER);

    assertThat(WriteIndex.readHistory(writeHistory()).findFinalParts())
        .containsExactly(new Part(BLOCK, Variant.REVISION, 0b1));
  }

  @ParameterizedTest
  @CsvSource({"10,0,false", "9,0,true", "9,11001,false", "9,11000,true"})
  void requiresExactlyTheWritesOfALogPosition(long writeId, long requestOffsetMs, boolean valid)
      throws IOException {
    addPositionRead(new LogPosition("p", List.of(writeId), START_MS + requestOffsetMs), List.of());
    assertThat(findViolations().contains(MISSING_EVENTS)).isEqualTo(!valid);
  }

  /** The read at the position is sent at 12.0 s, and its own watermark has passed the write. */
  @ParameterizedTest
  @CsvSource({"12010,11,1", "12010,12,0", "11990,11,0"})
  void countsPositionRowIfALaterRequestLackedTheWrite(
      long controlOffsetMs, int controlWatermarkSecond, int expectedCount) throws IOException {
    entries.removeIf(
        entry -> entry instanceof HistoryEntry.Read read && read.query().position() != null);
    String control = formatAnswer(Grouping.CREATIVE, controlWatermarkSecond, parseEvents(ORIGINAL));
    entries.add(
        new HistoryEntry.Read(
            START_MS + controlOffsetMs,
            "central-1",
            false,
            Query.selectAll(Grouping.CREATIVE, false, START_MS),
            new Response(START_MS + 12_020, 200, null, control)));
    addRead(
        12,
        false,
        Query.selectAtPosition(List.of(0), new LogPosition("p", List.of(10L), 0)),
        formatAnswer(Grouping.CREATIVE, 12, parseEvents(ORIGINAL)));
    assertThat(HistoryChecker.checkHistory(writeHistory()).getCount(HistoryChecker.POSITION_ROWS))
        .isEqualTo(expectedCount);
  }

  @Test
  void rejectsFinalRankingWithWrongRows() throws IOException {
    for (int[] ranks : new int[][] {{1, 0}, {0, 2}, {0}, {0, 1, 2}}) {
      addFinalRanking(ranks);
      assertThat(findViolations()).containsExactly(WRONG_RANKING);
      entries.removeLast();
    }
  }

  @ParameterizedTest
  @CsvSource({"12,0,false", "12,41,true", "11,0,true"})
  void rejectsRankingThatOmitsARequiredGroup(int watermarkSecond, int minImpressions, boolean valid)
      throws IOException {
    Ranking ranking = new Ranking(Ranking.Metric.CTR, true, 1, minImpressions);
    addRead(
        13,
        false,
        Query.selectRanked(Grouping.CREATIVE, ranking, null),
        formatAnswer(Grouping.CREATIVE, watermarkSecond, List.of()));
    assertThat(findViolations()).isEqualTo(valid ? Set.of() : Set.of(WRONG_RANKING));
  }

  @Test
  void rejectsWrongListOfBodies() throws IOException {
    JsonNode original = createBody(ORIGINAL, 10_500);
    JsonNode conflict = createBody(COSTLIER, 20_500);
    for (String item :
        List.of(
            formatRevision(conflict, original),
            formatRevision(original),
            formatRevision(original, original),
            formatRevision(createBody(ORIGINAL, 9_999), conflict),
            formatRevision(createBody(ORIGINAL, 11_001), conflict),
            formatRevisions().getLast())) {
      entries.removeIf(HistoryEntry.RevisionPage.class::isInstance);
      List<String> items = formatRevisions();
      items.set(0, item);
      addRevisionPage("central-1", items);
      assertThat(findViolations()).as(item).containsExactly(WRONG_REVISIONS);
    }
  }

  @Test
  void rejectsReplicaThatOmitsBodiesOrHasAnotherTimeOfSaving() throws IOException {
    List<String> items = formatRevisions();
    items.set(0, formatRevision(createBody(ORIGINAL, 10_501), createBody(COSTLIER, 20_500)));
    for (List<String> listed : List.of(items, items.subList(1, items.size()))) {
      addRevisionPage("central-2", listed);
      assertThat(findViolations()).containsExactly(WRONG_REVISIONS);
      entries.removeLast();
    }
  }

  @Test
  void rejectsLostEvent() throws IOException {
    addRead(13, formatAnswer(Grouping.CREATIVE, 12, parseEvents(ORIGINAL).subList(1, 40)));
    assertThat(findViolations()).contains(MISSING_EVENTS);
  }

  @Test
  void allowsOnlyTheDeclaredClockOffset() throws IOException {
    addRead(14, formatAnswer(Grouping.CREATIVE, 13, parseEvents(ORIGINAL)));
    addRead(13, formatAnswer(Grouping.CREATIVE, 12, List.of()));
    entries.set(0, new HistoryEntry.Header(List.of("east"), 5000, 1000));
    assertThat(findViolations()).isEmpty();
    entries.set(0, new HistoryEntry.Header(List.of("east"), 5000, 999));
    assertThat(findViolations()).contains(MISSING_EVENTS);
  }

  @Test
  void timesBlockUntilAllOfItsEventsAreVisible() throws IOException {
    entries.subList(1, entries.size()).clear();
    addWrite(10, 40, ORIGINAL);
    addRead(12, formatAnswer(Grouping.CREATIVE, 9, parseEvents(ORIGINAL).subList(0, 39)));
    addRead(13, formatAnswer(Grouping.CREATIVE, 12, parseEvents(ORIGINAL)));
    assertThat(Timeline.formatTimeline(writeHistory(), Duration.ofSeconds(10)))
        .endsWith("east_freshness_p99_ms\n2027-01-01T00:00:10Z,4,1000,,,0,3010,2010");
  }

  @Test
  void rejectsMissingRow() throws IOException {
    addRead(13, formatAnswer(Grouping.CREATIVE, 12, List.of()));
    assertThat(findViolations()).contains(MISSING_EVENTS);
  }

  @Test
  void rejectsDoubleCount() throws IOException {
    List<JsonNode> events = parseEvents(ORIGINAL);
    events.add(events.getFirst());
    addRead(13, formatAnswer(Grouping.CREATIVE, 12, events));
    assertThat(findViolations()).contains(EXCESS_EVENTS);
  }

  @Test
  void rejectsLossThatIsOffsetByDoubleCount() throws IOException {
    List<JsonNode> events = parseEvents(ORIGINAL);
    events.set(1, events.getFirst());
    addRead(13, formatAnswer(Grouping.CREATIVE, 12, events));
    assertThat(findViolations()).containsExactly(WRONG_SUMS);
  }

  @Test
  void rejectsEventsBeforeTheyWereSent() throws IOException {
    addRead(9, formatAnswer(Grouping.CREATIVE, 8, parseEvents(ORIGINAL)));
    assertThat(findViolations()).contains(EXCESS_EVENTS);
  }

  @Test
  void rejectsUnknownRow() throws IOException {
    Part unsent = new Part(new Block(2, 7, 1, START_MS, 1), Variant.ORIGINAL, 1);
    addRead(13, formatAnswer(Grouping.CREATIVE, 12, parseEvents(ORIGINAL, unsent)));
    assertThat(findViolations()).containsExactly(EXCESS_EVENTS);
  }

  @ParameterizedTest
  @CsvSource({"1,COSTLIER_CONFLICT", "2,CHEAPER_CONFLICT", "4,ORIGINAL", "8,ORIGINAL", "8,VOID"})
  void rejectsDisplacedBody(int mask, Variant counted) throws IOException {
    List<JsonNode> events = parseEvents(new Part(BLOCK, counted, mask));
    for (Part part : List.of(UNCHANGED, REVISED)) {
      events.addAll(parseEvents(part.selectSlices(~mask)));
    }
    addRead(23, formatAnswer(Grouping.CREATIVE, 22, events));
    assertThat(findViolations()).contains(EXCESS_EVENTS);
  }

  @ParameterizedTest
  @CsvSource({
    "18,current,current", // The watermark is older than max_lag.
    "11,current,current", // The watermark is in the future.
    "13,current,complete",
    "13,current,partial",
    "13,east,west",
    "13,2026-12-01,2026-12-31"
  })
  void rejectsWrongCompleteness(int second, String text, String replacement) throws IOException {
    String answer = formatAnswer(Grouping.CREATIVE, 12, parseEvents(ORIGINAL));
    addRead(second, answer.replace(text, replacement));
    assertThat(findViolations()).containsExactly(WRONG_COMPLETENESS);
  }

  @ParameterizedTest
  @CsvSource({"503,1,true", "429,2,true", "503,,false", "429,soon,false", "500,1,false"})
  void acceptsOnlyRefusalsWithRetryHint(int status, @Nullable String retryAfter, boolean valid)
      throws IOException {
    String problem = "{\"code\":\"overloaded\",\"detail\":\"queue is full\"}";
    entries.add(
        new HistoryEntry.WriteResult(10, new Response(START_MS, status, retryAfter, problem)));
    assertThat(findViolations()).isEqualTo(valid ? Set.of() : Set.of(INVALID_RESPONSE));
  }

  @Test
  void countsRefusalsOutsideWholeShardOutages() throws IOException {
    String problem = "{\"code\":\"shard_unavailable\",\"detail\":\"No replica\"}";
    long timeMs = START_MS;
    for (String nodes : List.of("[a, b]", "[a, b, c]", "[b, c]")) {
      entries.add(new HistoryEntry.Action(++timeMs, "CENTRAL KILL_SEVERAL", nodes));
      entries.add(
          new HistoryEntry.Read(
              ++timeMs,
              "d",
              false,
              Query.selectAll(Grouping.CREATIVE, false, START_MS),
              new Response(timeMs, 503, "1", problem)));
      entries.add(new HistoryEntry.Action(++timeMs, "recovered", nodes));
    }
    assertThat(
            HistoryChecker.checkHistory(writeHistory())
                .getCount(HistoryChecker.UNEXPLAINED_REFUSALS))
        .isEqualTo(2);
  }

  @Test
  void rejectsWrongAcceptedCount() throws IOException {
    addWrite(25, 39, ORIGINAL);
    assertThat(findViolations()).containsExactly(INVALID_RESPONSE);
  }

  @ParameterizedTest
  @FieldSource("com.caravel.adrollup.testing.history.record.Grouping#SINGLE_FIELD")
  void rejectsEventInWrongGroupOfFinalRollup(Grouping grouping) throws IOException {
    List<JsonNode> events = parseEvents(UNCHANGED, REVISED);
    ((ObjectNode) events.getFirst()).put(grouping.getFieldNames().getFirst(), "0");
    addFinalRead(grouping, false, events);
    assertThat(findViolations()).contains(DIVERGED_REPLICA);
  }

  @Test
  void rejectsWrongStoredEventCount() throws IOException {
    entries.replaceAll(
        entry ->
            entry instanceof HistoryEntry.ReplicaCount
                ? new HistoryEntry.ReplicaCount(List.of("central-1"), 34)
                : entry);
    assertThat(findViolations()).containsExactly(DIVERGED_REPLICA);
  }

  @Test
  void rejectsHistoryWithoutAnyOneReadOrItsEnd() throws IOException {
    for (int index = 5; index < entries.size(); index++) {
      HistoryEntry removed = entries.set(index, new HistoryEntry.Action(START_MS, "none", ""));
      assertThat(findViolations()).as("without %s", removed).containsExactly(INCOMPLETE_HISTORY);
      entries.set(index, removed);
    }
  }

  @Test
  void resumesAfterTornLineWithOnlyUnacknowledgedParts() throws IOException {
    Path path = writeHistory();
    Files.writeString(path, "{\"entry\":\"wri", StandardOpenOption.APPEND);
    Part unacknowledged = new Part(BLOCK, Variant.VOID, 0b10000);
    try (HistoryFile history = new HistoryFile(path)) {
      history.appendEntry(
          new HistoryEntry.Write(
              99, START_MS, "east", "east-1", List.of(VOIDED, unacknowledged), false));
    }
    assertThat(WriteIndex.readHistory(path).findFinalParts()).containsExactly(unacknowledged);
  }
}
