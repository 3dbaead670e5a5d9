package com.caravel.adrollup.testing.history.check;

import static com.caravel.adrollup.testing.history.check.Findings.Violation.DIVERGED_WAREHOUSE;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.INVALID_RESPONSE;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.MISSING_EVENTS;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.UNEXERCISED_MECHANISM;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.UNEXPLAINED_DAMAGE;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.WRONG_STATEMENT;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.WRONG_SUMS;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.testing.history.record.DeclaredFields;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.Mechanism;
import com.caravel.adrollup.testing.history.record.Part;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Response;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Adds one defect at a time to a correct history that exercises every mechanism. */
class ClosedDayChecksTest extends HistoryTestBase {
  private static final String FIRST_DAY = "2026-12-31T00:00:00Z";
  private static final String SECOND_DAY = "2027-01-01T00:00:00Z";
  private static final String THIRD_DAY = "2027-01-02T00:00:00Z";

  /** The entry without which each mechanism is unproven. */
  private final Map<Mechanism, HistoryEntry> evidence = new EnumMap<>(Mechanism.class);

  private final Map<String, Long> counters = new HashMap<>();

  /** Slice 0 is a backfill of the second day. The first day is sealed before its corrections. */
  @BeforeEach
  void exerciseEveryMechanism() throws IOException {
    entries.add(new HistoryEntry.Requirements(List.of(Mechanism.values())));
    addEvidence(
        createMessage(9, "a", "The build of the sealed day=" + SECOND_DAY + " took 1 ms"),
        Mechanism.SEAL_BUILD,
        Mechanism.SEALED_DAY_BACKFILL);
    addEvidence(
        createMessage(15, "b", "The adoption of the sealed day=" + FIRST_DAY + " took 1 ms"),
        Mechanism.SEAL_ADOPTION,
        Mechanism.SEALED_DAY_CORRECTION);
    addEvidence(createMessage(15, "a", "Wrote backup=1"), Mechanism.BACKUP);
    entries.add(new HistoryEntry.BackupVerification(true, ""));
    entries.add(
        new HistoryEntry.Write(25, START_MS + 25_000, "east", "east-1", List.of(ORIGINAL), true));
    addEvidence(
        new HistoryEntry.WriteResult(
            25,
            new Response(
                START_MS + 26_000, 200, null, "{\"accepted\":40,\"min_watermark\":\"p\"}", true)),
        Mechanism.COLUMNAR_WRITE,
        Mechanism.HTTP2_WRITE);
    addEvidence(new HistoryEntry.Corruption(Map.of("a", "a.cube")), Mechanism.ONE_CORRUPT_REPLICA);
    addEvidence(
        new HistoryEntry.Corruption(Map.of("b", "b.cube", "c", "c.cube", "d", "d.cube")),
        Mechanism.THREE_CORRUPT_REPLICAS);
    for (String node : List.of("a", "b", "c", "d")) {
      entries.add(createDamageMessage(node, node + ".cube"));
    }
    addEvidence(
        createRead(Grouping.PUBLISHER_COUNTRY, 22, parseEvents(UNCHANGED, REVISED)),
        Mechanism.CONSTANT_DAY_REPORT);
    addEvidence(
        new HistoryEntry.Export(createRead(Grouping.CREATIVE, 22, parseEvents(UNCHANGED, REVISED))),
        Mechanism.EXPORT);
    addEvidence(
        new HistoryEntry.SqlRead(
            createRead(Grouping.CREATIVE, 22, parseEvents(UNCHANGED, REVISED))),
        Mechanism.SQL_QUERY);
    addEvidence(
        new HistoryEntry.WireRead(
            createRead(Grouping.CREATIVE, 22, parseEvents(UNCHANGED, REVISED))),
        Mechanism.WIRE_QUERY);
    addEvidence(
        createRead(
            DeclaredFields.NARROW.listGroupings().getFirst(), 22, parseEvents(UNCHANGED, REVISED)),
        Mechanism.DECLARED_REPORT);
    addEvidence(createWarehouse(UNCHANGED, REVISED), Mechanism.CHANGE_FEED);
    entries.add(createFirstStatement(ORIGINAL.selectSlices(~1)));
    addEvidence(createSecondStatement(FIRST_DAY, 1), Mechanism.STATEMENT_ADJUSTMENT);
    Stream.of(Mechanism.values())
        .map(Mechanism::getMetricName)
        .filter(Objects::nonNull)
        .forEach(name -> counters.put(name, 1L));
    entries.add(new HistoryEntry.Counters(counters));
  }

  @Test
  void acceptsTheCorrectHistory() throws IOException {
    assertThat(findViolations()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void rejectsRunWithoutEvidence(Mechanism mechanism) throws IOException {
    entries.remove(evidence.get(mechanism));
    counters.remove(mechanism.getMetricName());
    assertUnexercised(mechanism);
  }

  @Test
  void countsCorruptionOnlyIfEveryDamagedNodeDetectedIt() throws IOException {
    entries.remove(createDamageMessage("d", "d.cube"));
    assertUnexercised(Mechanism.THREE_CORRUPT_REPLICAS);
  }

  @Test
  void rejectsDamageThatWasNotInjected() throws IOException {
    assertEachIsRejected(
        UNEXPLAINED_DAMAGE,
        createDamageMessage("a", "b.cube"),
        createMessage(15, "a", "Reconciliation found a difference on node=b: rollup"),
        new HistoryEntry.Counters(Map.of(HistoryEntry.Counters.INVALID_SEALS, 1L)),
        new HistoryEntry.BackupVerification(false, "An object is missing"));
  }

  @Test
  void rejectsWarehouseThatMissedAChange() throws IOException {
    assertEachIsRejected(
        DIVERGED_WAREHOUSE,
        createWarehouse(UNCHANGED.selectSlices(~1), REVISED),
        createWarehouse(ORIGINAL.selectSlices(~VOIDED.sliceMask())),
        createWarehouse(ORIGINAL.selectSlices(~REVISED.sliceMask()), REVISED));
  }

  @Test
  void rejectsExpiredCursor() throws IOException {
    assertEachIsRejected(
        INVALID_RESPONSE,
        new HistoryEntry.Failure("warehouse requests", new Response(START_MS, 410, null, "{}")));
  }

  @Test
  void rejectsWrongReportOrExportOfConstantEvents() throws IOException {
    List<JsonNode> events = parseEvents(UNCHANGED, REVISED);
    ((ObjectNode) events.getFirst()).put("country", "country-0");
    assertEachIsRejected(
        WRONG_SUMS,
        createRead(Grouping.PUBLISHER_COUNTRY, 22, events),
        createRead(Grouping.DEVICE, 22, parseEvents(ORIGINAL)),
        new HistoryEntry.Export(createRead(Grouping.COUNTRY, 22, events)));
    entries.add(createRead(Grouping.DEVICE, 21, parseEvents(ORIGINAL)));
    assertThat(findViolations()).as("before the watermark passes the corrections").isEmpty();
  }

  @Test
  void rejectsExportThatLacksAnEvent() throws IOException {
    entries.add(
        new HistoryEntry.Export(
            createRead(Grouping.CREATIVE, 22, parseEvents(UNCHANGED, REVISED).subList(1, 35))));
    assertThat(findViolations()).contains(MISSING_EVENTS);
  }

  @Test
  void rejectsSqlResultThatLacksEvents() throws IOException {
    entries.add(
        new HistoryEntry.SqlRead(createRead(Grouping.CREATIVE, 22, parseEvents(UNCHANGED))));
    assertThat(findViolations()).contains(Findings.Violation.MISSING_EVENTS);
  }

  @Test
  void rejectsChangedStatement() throws IOException {
    assertEachIsRejected(
        WRONG_STATEMENT, createFirstStatement(UNCHANGED.selectSlices(~1), REVISED));
  }

  @ParameterizedTest
  @CsvSource({FIRST_DAY + ",0", FIRST_DAY + ",2", SECOND_DAY + ",1", THIRD_DAY + ",1"})
  void rejectsLostRepeatedOrMisdatedAdjustment(String periodFrom, int factor) throws IOException {
    entries.remove(evidence.get(Mechanism.STATEMENT_ADJUSTMENT));
    entries.add(createSecondStatement(periodFrom, factor));
    assertThat(findViolations()).containsExactly(WRONG_STATEMENT);
  }

  private void assertUnexercised(Mechanism mechanism) throws IOException {
    assertThat(HistoryChecker.checkHistory(writeHistory()).formatReport())
        .contains(UNEXERCISED_MECHANISM + ": there are no " + mechanism.getDescription());
  }

  private void assertEachIsRejected(Findings.Violation expected, HistoryEntry... defects)
      throws IOException {
    for (HistoryEntry defect : defects) {
      entries.add(defect);
      assertThat(findViolations()).as("with %s", defect).containsExactly(expected);
      entries.removeLast();
    }
  }

  private void addEvidence(HistoryEntry entry, Mechanism... mechanisms) {
    entries.add(entry);
    List.of(mechanisms).forEach(mechanism -> evidence.put(mechanism, entry));
  }

  private static HistoryEntry createMessage(int second, String node, String message) {
    return new HistoryEntry.LogMessage(START_MS + second * 1000L, node, message);
  }

  private static HistoryEntry createDamageMessage(String node, String fileName) {
    return createMessage(
        15, node, "node=%s must repair its store: store/%s is missing".formatted(node, fileName));
  }

  private static HistoryEntry.Read createRead(
      Grouping grouping, int watermarkSecond, List<JsonNode> events) {
    long timeMs = START_MS + 23_000;
    return new HistoryEntry.Read(
        timeMs,
        "a",
        false,
        Query.selectAll(grouping, false, START_MS),
        new Response(timeMs, 200, null, formatAnswer(grouping, watermarkSecond, events)));
  }

  private static HistoryEntry createWarehouse(Part... parts) throws IOException {
    return new HistoryEntry.WarehouseCopy(1, sumEvents(Grouping.ADVERTISER_HOUR, parts));
  }

  private static HistoryEntry createFirstStatement(Part... billed) throws IOException {
    return createStatement(
        FIRST_DAY, SECOND_DAY, sumEvents(Grouping.ADVERTISER, billed), List.of());
  }

  /** Returns a statement that bills the first day's corrections factor times, for periodFrom. */
  private static HistoryEntry createSecondStatement(String periodFrom, int factor)
      throws IOException {
    JsonNode billed = sumEvents(Grouping.ADVERTISER, ORIGINAL).getFirst();
    JsonNode corrected = sumEvents(Grouping.ADVERTISER, UNCHANGED, REVISED).getFirst();
    ObjectNode adjustment = Json.MAPPER.createObjectNode();
    corrected.forEachEntry(
        (name, sum) -> adjustment.put(name, factor * (sum.asLong() - billed.get(name).asLong())));
    adjustment.put("advertiser", BLOCK.getAdvertiser()).put("period_from", periodFrom);
    return createStatement(
        SECOND_DAY,
        THIRD_DAY,
        sumEvents(Grouping.ADVERTISER, ORIGINAL.selectSlices(1)),
        List.of(adjustment));
  }

  private static HistoryEntry createStatement(
      String from, String to, List<JsonNode> rows, List<JsonNode> adjustments) {
    ObjectNode body =
        Json.MAPPER.createObjectNode().put("id", from).put("from", from).put("to", to);
    body.putArray("rows").addAll(rows);
    body.putArray("adjustments").addAll(adjustments);
    return new HistoryEntry.Statement(new Response(START_MS, 200, null, body.toString()));
  }

  private static List<JsonNode> sumEvents(Grouping grouping, Part... parts) throws IOException {
    return Response.parseJson(formatAnswer(grouping, 0, parseEvents(parts)))
        .required("rows")
        .valueStream()
        .toList();
  }
}
