package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.check.Findings.Violation;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.Mechanism;
import com.caravel.adrollup.testing.history.record.Query;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Checks that no statement changes, and that the rows and adjustments of each period add up to its
 * recount. The chain's last statement must have been created after the last write.
 */
final class StatementChecker {
  private final Recounts recounts;
  private final Findings findings;
  private final Map<String, JsonNode> statementsById = new LinkedHashMap<>();
  private final Set<String> periodStarts = new HashSet<>();
  private final Map<Long, Map<String, Sums>> billedByPeriod = new HashMap<>();

  StatementChecker(Recounts recounts, Findings findings) {
    this.recounts = recounts;
    this.findings = findings;
  }

  void checkStatement(JsonNode statement) {
    String id = statement.required("id").asText();
    JsonNode first = statementsById.putIfAbsent(id, statement);
    if (first == null) {
      statement.required("rows").forEach(row -> addRow(statement.required("from"), row));
      statement.path("adjustments").forEach(row -> addRow(row.required("period_from"), row));
      if (!periodStarts.add(statement.required("from").asText())) {
        findings.addViolation(
            Violation.WRONG_STATEMENT, "statement " + id + " bills a period for the second time");
      }
      findings.addCount("statements checked", 1);
      findings.addCount(Mechanism.STATEMENT_ADJUSTMENT, statement.path("adjustments").size());
    } else if (!first.equals(statement)) {
      findings.addViolation(Violation.WRONG_STATEMENT, "statement " + id + " has changed");
    }
  }

  /** Checks the chain, which must have all of listedIds. */
  void checkChain(Set<String> listedIds) {
    for (String listedId :
        listedIds.stream().filter(id -> !statementsById.containsKey(id)).toList()) {
      findings.addViolation(
          Violation.WRONG_STATEMENT, "statement " + listedId + " is not in the chain");
    }
    statementsById.forEach(
        (id, statement) -> {
          long fromMs = Answer.parseTime(statement.required("from"));
          long toMs = Answer.parseTime(statement.required("to"));
          Map<String, Sums> billed =
              Objects.requireNonNullElseGet(billedByPeriod.remove(fromMs), HashMap::new);
          billed.values().removeIf(Sums.ZERO::equals);
          findings.compareRows(
              Violation.WRONG_STATEMENT,
              "statement " + id + " with later adjustments",
              billed,
              recounts.getRows(Query.selectRange(Grouping.ADVERTISER, fromMs, toMs, null)));
        });
    if (!billedByPeriod.isEmpty()) {
      findings.addViolation(
          Violation.WRONG_STATEMENT,
          "no statement has the adjusted period_from=" + billedByPeriod.keySet());
    }
  }

  private void addRow(JsonNode periodStart, JsonNode row) {
    billedByPeriod
        .computeIfAbsent(Answer.parseTime(periodStart), _ -> new HashMap<>())
        .merge(Grouping.ADVERTISER.parseKey(row), Sums.parseRow(row), Sums::plus);
  }
}
