package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.check.Findings.Violation;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import com.caravel.adrollup.testing.history.record.Mechanism;
import com.caravel.adrollup.testing.history.record.Part;
import com.caravel.adrollup.testing.history.record.Response;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks a recorded history against the public contract. It shares no logic with the product. */
public final class HistoryChecker {
  static final String REQUIRED_ROWS = "rows that a watermark required during the load";

  static final String POSITION_ROWS = "rows that only a log position required";
  static final String UNEXPLAINED_REFUSALS =
      "reads refused with shard_unavailable while no whole shard was down";

  private final ShardOutages outages = new ShardOutages();
  private final Findings findings = new Findings();
  private final WriteIndex writes;
  private final FinalStateChecker finalState;
  private final RevisionChecker revisions;
  private final Recounts recounts;
  private final StatementChecker statements;
  private final MechanismChecker mechanisms = new MechanismChecker(findings);
  private final OperationChecker operations = new OperationChecker(findings);
  private final OutageChecker zoneOutages = new OutageChecker(findings);
  private final WatermarkIndex watermarks = new WatermarkIndex();
  private final RowChecker.BoundsCache boundsCache;
  private final Set<Long> columnarWriteIds = new HashSet<>();
  private HistoryEntry.@Nullable Header header;
  private List<String> finalReplicas = List.of();

  private HistoryChecker(WriteIndex writes) {
    this.writes = writes;
    this.boundsCache = new RowChecker.BoundsCache(writes);
    this.recounts = new Recounts(writes);
    this.finalState = new FinalStateChecker(writes, recounts, findings);
    this.statements = new StatementChecker(recounts, findings);
    this.revisions = new RevisionChecker(writes, findings);
  }

  public static Findings checkHistory(Path historyPath) throws IOException {
    HistoryChecker checker = new HistoryChecker(WriteIndex.readHistory(historyPath));
    HistoryFile.readEntries(historyPath, checker::checkEntry);
    checker.checkHistoryIsComplete();
    return checker.findings;
  }

  private void checkEntry(HistoryEntry entry) {
    switch (entry) {
      case HistoryEntry.Header first -> header = first;
      case HistoryEntry.Write write -> countWrite(write);
      case HistoryEntry.WriteResult result -> checkWriteResult(result);
      case HistoryEntry.Read read -> checkRead("reads", read);
      case HistoryEntry.Action action -> {
        findings.addCount("actions: " + action.name(), 1);
        outages.recordAction(action);
      }
      case HistoryEntry.Isolation isolation -> revisions.restartListing(isolation.nodes());
      case HistoryEntry.ReplicaCount count -> finalState.checkCount(count);
      case HistoryEntry.RevisionPage page when page.response().isSuccessful() ->
          revisions.checkPage(page);
      case HistoryEntry.RevisionPage page -> checkFailure("reads", page.response());
      case HistoryEntry.Export export -> {
        checkRead("exports", export.read());
        findings.addCount(Mechanism.EXPORT, export.read().response().isSuccessful() ? 1 : 0);
      }
      case HistoryEntry.SqlRead sql -> {
        checkRead("SQL statements", sql.read());
        findings.addCount(Mechanism.SQL_QUERY, sql.read().response().isSuccessful() ? 1 : 0);
      }
      case HistoryEntry.WireRead sql -> {
        checkRead("SQL statements through the PostgreSQL protocol", sql.read());
        findings.addCount(Mechanism.WIRE_QUERY, sql.read().response().isSuccessful() ? 1 : 0);
      }
      case HistoryEntry.Membership membership -> zoneOutages.addMembership(membership);
      case HistoryEntry.Operation operation -> checkOperation(operation);
      case HistoryEntry.Outage outage -> zoneOutages.addOutage(outage);
      case HistoryEntry.Statement statement ->
          statements.checkStatement(statement.response().parseBody());
      case HistoryEntry.WarehouseCopy copy -> checkWarehouse(copy);
      case HistoryEntry.Failure failure -> checkFailure(failure.requestKind(), failure.response());
      case HistoryEntry.Requirements requirements -> mechanisms.addRequirements(requirements);
      case HistoryEntry.Corruption corruption -> mechanisms.addCorruption(corruption);
      case HistoryEntry.LogMessage message -> mechanisms.checkMessage(message);
      case HistoryEntry.Counters counters -> mechanisms.checkCounters(counters);
      case HistoryEntry.BackupVerification verification -> mechanisms.checkBackups(verification);
      case HistoryEntry.End end -> finalReplicas = end.replicas();
    }
  }

  private void countWrite(HistoryEntry.Write write) {
    for (Part part : write.parts()) {
      findings.addCount("events sent as " + part.variant(), part.getEventCount());
    }
    if (write.columnar()) {
      columnarWriteIds.add(write.id());
    }
  }

  private void checkOperation(HistoryEntry.Operation operation) {
    zoneOutages.addOperation(operation);
    if (operation.response().isSuccessful()) {
      operations.checkOperation(operation);
    } else {
      checkFailure("operations " + operation.kind(), operation.response());
    }
  }

  private void checkWarehouse(HistoryEntry.WarehouseCopy copy) {
    findings.compareRows(
        Violation.DIVERGED_WAREHOUSE,
        "the warehouse",
        copy.rows().stream()
            .collect(Collectors.toMap(Grouping.ADVERTISER_HOUR::parseKey, Sums::parseRow)),
        recounts.getRows(Grouping.ADVERTISER_HOUR));
    findings.addCount(Mechanism.CHANGE_FEED, copy.changeCount());
    findings.addCount("rows of the warehouse compared with the recount", copy.rows().size());
  }

  private void checkWriteResult(HistoryEntry.WriteResult result) {
    if (!result.response().isSuccessful()) {
      checkFailure("writes", result.response());
      return;
    }
    findings.addCount("writes acknowledged", 1);
    findings.addCount(
        Mechanism.COLUMNAR_WRITE, columnarWriteIds.contains(result.writeId()) ? 1 : 0);
    findings.addCount(Mechanism.HTTP2_WRITE, result.response().http2() ? 1 : 0);
    int eventCount = writes.getAttempt(result.writeId()).eventCount;
    findings.addCount("writes acknowledged with under 8 events", eventCount < 8 ? 1 : 0);
    JsonNode body = result.response().parseBody();
    if (body.path("accepted").asInt(-1) != eventCount || !body.path("min_watermark").isTextual()) {
      findings.addViolation(
          Violation.INVALID_RESPONSE,
          "%s, expected accepted=%d and min_watermark".formatted(result, eventCount));
    }
  }

  private void checkRead(String requestKind, HistoryEntry.Read read) {
    if (!read.response().isSuccessful()) {
      checkFailure(requestKind, read.response());
      if (read.response().parseBody().path("code").asText().equals("shard_unavailable")) {
        findings.addCount(UNEXPLAINED_REFUSALS, outages.hasOutageSince(read.timeMs()) ? 0 : 1);
      }
      return;
    }
    Answer answer = Answer.parseRead(read);
    if (answer.rowCount() != answer.rows().size()) {
      findings.addViolation(Violation.EXCESS_EVENTS, answer.describeRead() + " repeats a key");
    }
    HistoryEntry.Header currentHeader = Objects.requireNonNull(header, "The history has no header");
    new CompletenessChecker(answer, findings).checkCompleteness(currentHeader);
    zoneOutages.addAnswer(answer);
    watermarks.addAnswer(answer);
    boolean isFinalRanking = read.isolated() && read.query().ranking() != null;
    if (read.query().grouping().equals(Grouping.CREATIVE) && !isFinalRanking) {
      new RowChecker(answer, watermarks.findWatermarksAtRequest(read), findings)
          .checkRows(boundsCache);
    } else if (!read.isolated()) {
      finalState.checkConstantAnswer(answer);
    }

    if (answer.storeCount() > 0) {
      findings.addCount("answers with stores_scanned=" + answer.storeCount(), 1);
    }
    if (read.isolated()) {
      finalState.checkAnswer(answer);
    }
  }

  /** Every request is valid, so the only permitted failure with a response is a refusal. */
  private void checkFailure(String requestKind, Response response) {
    if (response.status() == Response.NO_RESPONSE) {
      findings.addCount(requestKind + " without a response", 1);
      return;
    }
    JsonNode problem = response.parseBody();
    String code = problem.path("code").asText();
    findings.addCount("%s refused with %d %s".formatted(requestKind, response.status(), code), 1);
    boolean hasRetryHint = response.retryAfter() != null && response.retryAfter().matches("[0-9]+");
    if ((response.status() != 429 && response.status() != 503)
        || !hasRetryHint
        || code.isEmpty()
        || problem.path("detail").asText().isEmpty()) {
      findings.addViolation(
          Violation.INVALID_RESPONSE,
          response + ", expected 429 or 503 with Retry-After, code and detail");
    }
  }

  private void checkHistoryIsComplete() {
    if (finalReplicas.isEmpty()) {
      findings.addViolation(Violation.INCOMPLETE_HISTORY, "the run did not reach its end");
    } else {
      finalState.checkReplicasWereRead(finalReplicas);
      revisions.checkReplicasWereRead(finalReplicas);
      statements.checkChain(operations.getStatementIds());
    }
    mechanisms.checkMechanisms(writes);
    zoneOutages.checkOutages();
    for (String name : List.of(REQUIRED_ROWS, POSITION_ROWS)) {
      if (findings.getCount(name) == 0) {
        findings.addViolation(Violation.INCOMPLETE_HISTORY, "there are no " + name);
      }
    }
  }
}
