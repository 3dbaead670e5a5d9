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

import com.caravel.adrollup.model.Json;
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
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Adds one defect at a time to a correct history, whose answers are summed from its NDJSON. */
class HistoryCheckerTest {
  private static final long START_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final Block BLOCK = new Block(1, 42, 5, START_MS, 1_000_000);
  private static final Part ORIGINAL = new Part(BLOCK, Variant.ORIGINAL, Part.ALL_SLICES);
  private static final Part COSTLIER = new Part(BLOCK, Variant.COSTLIER_CONFLICT, 0b1);
  private static final Part CHEAPER = new Part(BLOCK, Variant.CHEAPER_CONFLICT, 0b10);
  private static final Part REVISED = new Part(BLOCK, Variant.REVISION, 0b100);
  private static final Part VOIDED = new Part(BLOCK, Variant.VOID, 0b1000);
  private static final Part UNCHANGED = ORIGINAL.selectSlices(~0b1100);

  @TempDir private Path directory;
  private final List<HistoryEntry> entries = new ArrayList<>();

  /** The original is sent at second 10 and the other variants at 20; each takes one second. */
  @BeforeEach
  void recordCorrectHistory() throws IOException {
    entries.add(new HistoryEntry.Header(List.of("east"), 5000, 0));
    addWrite(10, 40, ORIGINAL);
    addWrite(20, 20, COSTLIER, CHEAPER, REVISED, VOIDED);
    addRead(13, formatAnswer(Grouping.CREATIVE, 12, parseEvents(ORIGINAL)));
    for (Grouping grouping : Grouping.values()) {
      addFinalRead(grouping, false, parseEvents(UNCHANGED, REVISED));
      addFinalRead(grouping, true, parseEvents(UNCHANGED, REVISED));
    }
    addPositionRead(new LogPosition("p", List.of(10L), 0), parseEvents(ORIGINAL));
    addFinalRanking(0, 1);
    addRevisionPage("central-1", formatRevisions());
    entries.add(new HistoryEntry.ReplicaCount(List.of("central-1"), 35));
    entries.add(new HistoryEntry.End(List.of("central-1")));
  }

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
  @EnumSource
  void rejectsEventInWrongGroupOfFinalRollup(Grouping grouping) throws IOException {
    List<JsonNode> events = parseEvents(UNCHANGED, REVISED);
    ((ObjectNode) events.getFirst()).put(grouping.getFieldName(), "0");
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
          new HistoryEntry.Write(99, START_MS, "east", "east-1", List.of(VOIDED, unacknowledged)));
    }
    assertThat(WriteIndex.readHistory(path).findFinalParts()).containsExactly(unacknowledged);
  }

  private Set<Findings.Violation> findViolations() throws IOException {
    return HistoryChecker.checkHistory(writeHistory()).getViolations();
  }

  private Path writeHistory() throws IOException {
    Path path = Files.createTempFile(directory, "history", ".ndjson");
    try (HistoryFile history = new HistoryFile(path)) {
      for (HistoryEntry entry : entries) {
        history.appendEntry(entry);
      }
    }
    return path;
  }

  private void addWrite(int second, int acceptedCount, Part... parts) {
    long timeMs = START_MS + second * 1000L;
    String body = "{\"accepted\":" + acceptedCount + ",\"min_watermark\":\"p\"}";
    entries.add(new HistoryEntry.Write(second, timeMs, "east", "east-1", List.of(parts)));
    entries.add(new HistoryEntry.WriteResult(second, new Response(timeMs + 1000, 200, null, body)));
  }

  private void addRead(int second, String body) {
    addRead(second, false, Query.selectAll(Grouping.CREATIVE, false, START_MS), body);
  }

  private void addRead(int second, boolean isolated, Query query, String body) {
    long timeMs = START_MS + second * 1000L;
    Response response = new Response(timeMs + 10, 200, null, body);
    entries.add(new HistoryEntry.Read(timeMs, "central-1", isolated, query, response));
  }

  private void addFinalRead(Grouping grouping, boolean rawSource, List<JsonNode> events) {
    Query query = Query.selectAll(grouping, rawSource, START_MS);
    addRead(31, true, query, formatAnswer(grouping, 30, events));
  }

  private void addPositionRead(LogPosition position, List<JsonNode> events) {
    addRead(
        13,
        false,
        Query.selectAtPosition(List.of(0), position),
        formatAnswer(Grouping.CREATIVE, 9, events));
  }

  /** Adds a read of the two costliest devices, which returns the devices at ranks. */
  private void addFinalRanking(int... ranks) throws IOException {
    ObjectNode answer =
        (ObjectNode)
            Json.MAPPER.readTree(
                formatAnswer(Grouping.DEVICE, 30, parseEvents(UNCHANGED, REVISED)));
    List<JsonNode> rows =
        answer
            .required("rows")
            .valueStream()
            .sorted(Comparator.comparingLong(row -> -row.required("cost_micros").asLong()))
            .toList();
    answer.putArray("rows").addAll(Arrays.stream(ranks).mapToObj(rows::get).toList());
    Ranking ranking = new Ranking(Ranking.Metric.COST_MICROS, true, 2, 0);
    addRead(31, true, Query.selectRanked(Grouping.DEVICE, ranking, START_MS), answer.toString());
  }

  private void addRevisionPage(String node, List<String> items) {
    entries.add(
        new HistoryEntry.RevisionPage(
            List.of(node), new Response(START_MS, 200, null, "{\"revisions\":" + items + "}")));
  }

  private static List<String> formatRevisions() throws IOException {
    List<String> items = new ArrayList<>();
    for (Part part : List.of(COSTLIER, CHEAPER, REVISED, VOIDED)) {
      JsonNode original = createBody(ORIGINAL.selectSlices(part.sliceMask()), 10_500);
      JsonNode later = createBody(part, 20_500);
      items.add(
          part.variant().getRevision() > 0
              ? formatRevision(later, original)
              : formatRevision(original, later));
    }
    return items;
  }

  private static String formatRevision(JsonNode current, JsonNode... superseded) {
    return "{\"current\":%s,\"superseded\":%s}".formatted(current, List.of(superseded));
  }

  private static JsonNode createBody(Part part, long savedOffsetMs) throws IOException {
    return ((ObjectNode) parseEvents(part).getFirst())
        .put("revision", part.variant().getRevision())
        .put(
            "event_time",
            Instant.ofEpochMilli(BLOCK.getSliceTimeMs(part.getSlices()[0])).toString())
        .put("saved_at", Instant.ofEpochMilli(START_MS + savedOffsetMs).toString());
  }

  private static List<JsonNode> parseEvents(Part... parts) throws IOException {
    StringBuilder text = new StringBuilder();
    for (Part part : parts) {
      for (int slice : part.getSlices()) {
        part.block().appendSlice(slice, part.variant(), text);
      }
    }
    List<JsonNode> events = new ArrayList<>();
    for (String line : text.toString().lines().toList()) {
      ObjectNode event = (ObjectNode) Json.MAPPER.readTree(line);
      Instant time = Instant.ofEpochMilli(event.required("event_time").asLong());
      events.add(event.put("hour", time.truncatedTo(ChronoUnit.HOURS).toString()));
    }
    return events;
  }

  private static String formatAnswer(
      Grouping grouping, int watermarkSecond, List<JsonNode> events) {
    String keyField = grouping.getFieldName();
    Map<String, ObjectNode> rows = new TreeMap<>();
    for (JsonNode event : events) {
      ObjectNode row =
          rows.computeIfAbsent(
              event.required(keyField).asText(),
              key -> Json.MAPPER.createObjectNode().put(keyField, key));
      for (String metric : List.of("impressions", "clicks", "conversions")) {
        boolean counts = metric.startsWith(event.required("type").asText());
        row.put(metric, row.path(metric).asLong() + (counts ? 1 : 0));
      }
      for (String metric : List.of("cost_micros", "revenue_micros")) {
        row.put(metric, row.path(metric).asLong() + event.required(metric).asLong());
      }
    }
    Instant watermark = Instant.ofEpochMilli(START_MS).plusSeconds(watermarkSecond);
    return """
    {"rows": %s, "completeness": {"status": "current", "watermark": "%s",
     "closed_before": "2026-12-01T00:00:00Z",
     "sites": [{"site": "east", "watermark": "%s", "delayed": false}]}}
    """
        .formatted(List.copyOf(rows.values()), watermark, watermark);
  }
}
