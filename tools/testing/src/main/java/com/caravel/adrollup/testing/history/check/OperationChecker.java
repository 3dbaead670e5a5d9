package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.check.Findings.Violation;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.OperationKind;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that a list has every key that any response had before the list was requested. */
final class OperationChecker {
  private final Findings findings;
  private final Map<OperationKind, Map<String, Long>> confirmationTimesByKind =
      new EnumMap<>(OperationKind.class);

  OperationChecker(Findings findings) {
    this.findings = findings;
  }

  /** Checks an operation that has succeeded. */
  void checkOperation(HistoryEntry.Operation operation) {
    findings.addCount("operations confirmed: " + operation.kind(), 1);
    OperationKind listedKind = operation.kind().getListedKind();
    Map<String, Long> confirmationTimes =
        confirmationTimesByKind.computeIfAbsent(
            listedKind == null ? operation.kind() : listedKind, _ -> new HashMap<>());
    if (listedKind != null) {
      Set<String> listedKeys = new HashSet<>(operation.keys());
      List<String> missingKeys =
          confirmationTimes.entrySet().stream()
              .filter(key -> key.getValue() < operation.timeMs())
              .map(Map.Entry::getKey)
              .filter(key -> !listedKeys.contains(key))
              .toList();
      if (!missingKeys.isEmpty()) {
        findings.addViolation(
            Violation.MISSING_DOCUMENT,
            "%s at time_ms=%d from %s omits %s"
                .formatted(operation.kind(), operation.timeMs(), operation.node(), missingKeys));
      }
    }
    for (String key : operation.keys()) {
      confirmationTimes.merge(key, operation.response().timeMs(), Math::min);
    }
  }

  /** Returns the ids of the statements that any response had. */
  Set<String> getStatementIds() {
    return confirmationTimesByKind.getOrDefault(OperationKind.STATEMENT, Map.of()).keySet();
  }
}
