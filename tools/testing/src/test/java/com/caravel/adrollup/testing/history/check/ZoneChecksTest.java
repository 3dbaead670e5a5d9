package com.caravel.adrollup.testing.history.check;

import static com.caravel.adrollup.testing.history.check.Findings.Violation.INCOMPLETE_HISTORY;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.INVALID_RESPONSE;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.LONG_PAUSE;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.MISSING_DOCUMENT;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.SUCCESS_WITHOUT_QUORUM;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.WRONG_STATEMENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.OperationKind;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Response;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Adds one defect at a time to a correct history in which node x is cut off for 60 seconds. */
class ZoneChecksTest extends HistoryTestBase {
  private static final int FIRST_SECOND = 90;
  private static final int LAST_SECOND = 170;
  private static final HistoryEntry.Outage OUTAGE =
      new HistoryEntry.Outage("cut x", toTimeMs(100), toTimeMs(160), List.of("x"), true);

  /** Each second has a report from each node, and a write of each kind at y. */
  @BeforeEach
  void recordOutage() throws IOException {
    entries.add(OUTAGE);
    for (int second = FIRST_SECOND; second <= LAST_SECOND; second++) {
      for (String node : List.of("x", "y", "z", "central-1")) {
        addReport(node, second, false);
      }
      String id = "key-" + second;
      addOperation(OperationKind.CATALOG_UPLOAD, "y", second, 200, id);
      addOperation(OperationKind.OPEN_VOID, "y", second, 200, id);
      addOperation(OperationKind.STATEMENT, "y", second, 200, id);
      addEmptyStatement(id, second);
    }
    addOperation(OperationKind.STATEMENT, "x", 110, 503);
  }

  @Test
  void acceptsTheCorrectHistory() throws IOException {
    assertThat(findViolations()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "z,120,130,true",
    "z,120,131,false",
    "z,95,110,true",
    "z,95,111,false",
    "z,150,171,true",
    "z,149,171,false",
    "x,100,160,true"
  })
  void limitsThePauseOfReportsAtEachSurvivingNode(String node, int from, int to, boolean valid)
      throws IOException {
    removeReports(node, from, to);
    assertThat(findViolations()).isEqualTo(valid ? Set.of() : Set.of(LONG_PAUSE));
  }

  @ParameterizedTest
  @CsvSource({"130,120,true", "131,120,false", "130,119,false"})
  void limitsThePauseOfReportsOnlyWhileANodeIsAMember(
      int leaveSecond, int joinSecond, boolean valid) throws IOException {
    removeReports("z", 120, LAST_SECOND + 1);
    removeReports("central-1", FIRST_SECOND - 1, 130);
    entries.add(new HistoryEntry.Membership(toTimeMs(FIRST_SECOND), List.of("x", "y", "z")));
    entries.add(
        new HistoryEntry.Membership(toTimeMs(joinSecond), List.of("x", "y", "z", "central-1")));
    entries.add(new HistoryEntry.Membership(toTimeMs(leaveSecond), List.of("x", "y", "central-1")));
    assertThat(findViolations()).isEqualTo(valid ? Set.of() : Set.of(LONG_PAUSE));
  }

  @Test
  void rejectsMemberThatNeverAnswers() throws IOException {
    entries.add(
        new HistoryEntry.Membership(toTimeMs(FIRST_SECOND), List.of("x", "y", "z", "silent")));
    assertThat(findViolations()).containsExactly(LONG_PAUSE);
  }

  @Test
  void rejectsPartialReportsUnlessASiteIsCutOffToo() throws IOException {
    removeReports("z", 120, 131);
    addReport("z", 125, true);
    assertThat(findViolations()).containsExactly(LONG_PAUSE);
    entries.set(
        entries.indexOf(OUTAGE),
        new HistoryEntry.Outage(
            "cut x", OUTAGE.fromMs(), OUTAGE.toMs(), List.of("x", "east-1"), true));
    assertThat(findViolations()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"STATEMENT", "CATALOG_UPLOAD", "OPEN_VOID"})
  void limitsThePauseOfWrites(OperationKind kind) throws IOException {
    removeOperations(kind, 110, 140);
    assertThat(findViolations()).isEmpty();
    removeOperations(kind, 110, 141);
    addOperation(kind, "z", 125, 200, "key-110");
    assertThat(findViolations()).containsExactly(LONG_PAUSE);
  }

  @ParameterizedTest
  @CsvSource({"121,true", "120,false"})
  void measuresThePauseFromTheEndOfASecondOutage(int endSecond, boolean valid) throws IOException {
    removeOperations(OperationKind.STATEMENT, 110, 151);
    entries.add(
        new HistoryEntry.Outage(
            "restart y", toTimeMs(111), toTimeMs(endSecond) + 500, List.of("y"), false));
    assertThat(findViolations().contains(LONG_PAUSE)).isEqualTo(!valid);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "CATALOG_LIST")
  void rejectsSuccessInTheCutOffZone(OperationKind kind) throws IOException {
    addOperation(kind, "x", 120, 200);
    assertThat(findViolations()).contains(SUCCESS_WITHOUT_QUORUM);
  }

  @Test
  void requiresAnAttemptToBillInTheCutOffZone() throws IOException {
    entries.removeLast();
    assertThat(findViolations()).containsExactly(INCOMPLETE_HISTORY);
  }

  @ParameterizedTest
  @EnumSource(names = {"STATEMENT_LIST", "CATALOG_LIST", "OPEN_VOID_LIST"})
  void rejectsListThatOmitsAConfirmedKey(OperationKind kind) throws IOException {
    addOperation(kind, "z", 92, 200, "key-90", "key-91");
    assertThat(findViolations()).isEmpty();
    addOperation(kind, "z", 92, 200, "key-90", "key-92");
    assertThat(findViolations()).containsExactly(MISSING_DOCUMENT);
  }

  @Test
  void rejectsSecondStatementOfAPeriod() throws IOException {
    addEmptyStatement("second", 120);
    assertThat(findViolations()).containsExactly(WRONG_STATEMENT);
  }

  @Test
  void rejectsListedStatementThatIsNotInTheChain() throws IOException {
    addOperation(OperationKind.STATEMENT_LIST, "z", FIRST_SECOND, 200, "unknown");
    assertThat(findViolations()).containsExactly(WRONG_STATEMENT);
  }

  @Test
  void rejectsFailureThatIsNotARefusal() throws IOException {
    addOperation(OperationKind.STATEMENT, "x", 120, 500);
    assertThat(findViolations()).containsExactly(INVALID_RESPONSE);
  }

  private void addReport(String node, int second, boolean isPartial) throws IOException {
    String body =
        formatAnswer(Grouping.CREATIVE, isPartial ? 30 : second, parseEvents(UNCHANGED, REVISED));
    if (isPartial) {
      body = body.replace("current", "partial").replace("false", "true");
    }
    Query query = Query.selectAll(Grouping.CREATIVE, false, START_MS);
    Response response = new Response(toTimeMs(second), 200, null, body);
    entries.add(new HistoryEntry.Read(toTimeMs(second), node, false, query, response));
  }

  private void addOperation(
      OperationKind kind, String node, int second, int status, String... keys) {
    String problem = "{\"code\":\"documents_unavailable\",\"detail\":\"No quorum\"}";
    Response response = new Response(toTimeMs(second), status, "1", problem);
    entries.add(new HistoryEntry.Operation(kind, node, toTimeMs(second), response, List.of(keys)));
  }

  /** Adds a statement of one second that has no events. */
  private void addEmptyStatement(String id, int second) {
    String body =
        "{\"id\":\"%s\",\"from\":\"%s\",\"to\":\"%s\",\"rows\":[]}"
            .formatted(
                id,
                Instant.ofEpochMilli(toTimeMs(second)),
                Instant.ofEpochMilli(toTimeMs(second + 1)));
    entries.add(new HistoryEntry.Statement(new Response(toTimeMs(second), 200, null, body)));
  }

  private void removeReports(String node, int afterSecond, int beforeSecond) {
    entries.removeIf(
        entry ->
            entry instanceof HistoryEntry.Read read
                && read.node().equals(node)
                && isBetween(afterSecond, beforeSecond).test(read.timeMs()));
  }

  private void removeOperations(OperationKind kind, int afterSecond, int beforeSecond) {
    entries.removeIf(
        entry ->
            entry instanceof HistoryEntry.Operation operation
                && operation.kind() == kind
                && isBetween(afterSecond, beforeSecond).test(operation.timeMs()));
  }

  private static Predicate<Long> isBetween(int afterSecond, int beforeSecond) {
    return timeMs -> toTimeMs(afterSecond) < timeMs && timeMs < toTimeMs(beforeSecond);
  }

  private static long toTimeMs(int second) {
    return START_MS + second * 1000L;
  }
}
