package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.DeclaredFields;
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
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A correct history, whose answers are summed from its NDJSON, and methods that add to it. */
abstract class HistoryTestBase {
  static final long START_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  static final Block BLOCK = new Block(1, 42, 5, START_MS, 1_000_000);
  static final Part ORIGINAL = new Part(BLOCK, Variant.ORIGINAL, Part.ALL_SLICES);
  static final Part COSTLIER = new Part(BLOCK, Variant.COSTLIER_CONFLICT, 0b1);
  static final Part CHEAPER = new Part(BLOCK, Variant.CHEAPER_CONFLICT, 0b10);
  static final Part REVISED = new Part(BLOCK, Variant.REVISION, 0b100);
  static final Part VOIDED = new Part(BLOCK, Variant.VOID, 0b1000);
  static final Part UNCHANGED = ORIGINAL.selectSlices(~0b1100);

  @TempDir private Path directory;
  final List<HistoryEntry> entries = new ArrayList<>();

  /** The original is sent at second 10 and the other variants at 20; each takes one second. */
  @BeforeEach
  void recordCorrectHistory() throws IOException {
    entries.add(new HistoryEntry.Header(List.of("east"), 5000, 0));
    addWrite(10, 40, ORIGINAL);
    addWrite(20, 20, COSTLIER, CHEAPER, REVISED, VOIDED);
    addRead(13, formatAnswer(Grouping.CREATIVE, 12, parseEvents(ORIGINAL)));
    for (Grouping grouping : Grouping.SINGLE_FIELD) {
      addFinalRead(grouping, false, parseEvents(UNCHANGED, REVISED));
      addFinalRead(grouping, true, parseEvents(UNCHANGED, REVISED));
    }
    addPositionRead(new LogPosition("p", List.of(10L), 0), parseEvents(ORIGINAL));
    addFinalRanking(0, 1);
    addRevisionPage("central-1", formatRevisions());
    entries.add(new HistoryEntry.ReplicaCount(List.of("central-1"), 35));
    entries.add(new HistoryEntry.End(List.of("central-1")));
  }

  Set<Findings.Violation> findViolations() throws IOException {
    return HistoryChecker.checkHistory(writeHistory()).getViolations();
  }

  Path writeHistory() throws IOException {
    Path path = Files.createTempFile(directory, "history", ".ndjson");
    try (HistoryFile history = new HistoryFile(path)) {
      for (HistoryEntry entry : entries) {
        history.appendEntry(entry);
      }
    }
    return path;
  }

  void addWrite(int second, int acceptedCount, Part... parts) {
    long timeMs = START_MS + second * 1000L;
    String body = "{\"accepted\":" + acceptedCount + ",\"min_watermark\":\"p\"}";
    entries.add(new HistoryEntry.Write(second, timeMs, "east", "east-1", List.of(parts), false));
    entries.add(new HistoryEntry.WriteResult(second, new Response(timeMs + 1000, 200, null, body)));
  }

  void addRead(int second, String body) {
    addRead(second, false, Query.selectAll(Grouping.CREATIVE, false, START_MS), body);
  }

  void addRead(int second, boolean isolated, Query query, String body) {
    long timeMs = START_MS + second * 1000L;
    Response response = new Response(timeMs + 10, 200, null, body);
    entries.add(new HistoryEntry.Read(timeMs, "central-1", isolated, query, response));
  }

  void addFinalRead(Grouping grouping, boolean rawSource, List<JsonNode> events) {
    Query query = Query.selectAll(grouping, rawSource, START_MS);
    addRead(31, true, query, formatAnswer(grouping, 30, events));
  }

  void addPositionRead(LogPosition position, List<JsonNode> events) {
    addRead(
        13,
        false,
        Query.selectAtPosition(List.of(0), position),
        formatAnswer(Grouping.CREATIVE, 9, events));
  }

  /** Adds a read of the two costliest devices, which returns the devices at ranks. */
  void addFinalRanking(int... ranks) throws IOException {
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

  void addRevisionPage(String node, List<String> items) {
    entries.add(
        new HistoryEntry.RevisionPage(
            List.of(node), new Response(START_MS, 200, null, "{\"revisions\":" + items + "}")));
  }

  static List<String> formatRevisions() throws IOException {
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

  static String formatRevision(JsonNode current, JsonNode... superseded) {
    return "{\"current\":%s,\"superseded\":%s}".formatted(current, List.of(superseded));
  }

  static JsonNode createBody(Part part, long savedOffsetMs) throws IOException {
    return ((ObjectNode) parseEvents(part).getFirst())
        .put("revision", part.variant().getRevision())
        .put(
            "event_time",
            Instant.ofEpochMilli(BLOCK.getSliceTimeMs(part.getSlices()[0])).toString())
        .put("saved_at", Instant.ofEpochMilli(START_MS + savedOffsetMs).toString());
  }

  static List<JsonNode> parseEvents(Part... parts) throws IOException {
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
      for (Grouping grouping : DeclaredFields.WIDE.listGroupings()) {
        event.putIfAbsent(
            grouping.fields(), event.textNode(grouping.startsWithInteger() ? "0" : ""));
      }
      events.add(event.put("hour", time.truncatedTo(ChronoUnit.HOURS).toString()));
    }
    return events;
  }

  static String formatAnswer(Grouping grouping, int watermarkSecond, List<JsonNode> events) {

    Map<String, ObjectNode> rows = new TreeMap<>();
    for (JsonNode event : events) {
      ObjectNode row =
          rows.computeIfAbsent(
              grouping.parseKey(event),
              _ -> event.<ObjectNode>deepCopy().retain(grouping.getFieldNames()));
      row.put("events", row.path("events").asLong() + 1);
      for (String metric : grouping.declaredFields().listMetrics()) {
        boolean counts = metric.equals(event.required("type").asText() + "_events");
        row.put(metric, row.path(metric).asLong() + (counts ? 1 : event.path(metric).asLong()));
      }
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
