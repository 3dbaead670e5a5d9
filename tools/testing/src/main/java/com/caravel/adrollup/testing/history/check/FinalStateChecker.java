package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.check.Findings.Violation;
import com.caravel.adrollup.testing.history.record.DeclaredFields;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.Mechanism;
import com.caravel.adrollup.testing.history.record.Ranking;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares each replica's final rollups, raw rows and event count with a recount of the writes, and
 * so every earlier answer whose events were already final.
 */
final class FinalStateChecker {
  private record ReplicaReport(String node, Grouping grouping, boolean rawSource) {}

  private final WriteIndex writes;
  private final Findings findings;
  private final Recounts recounts;
  private final Set<ReplicaReport> checkedReports = new HashSet<>();
  private final Map<String, List<String>> runningNodesByReplica = new HashMap<>();
  private final Set<String> rankedReplicas = new HashSet<>();

  FinalStateChecker(WriteIndex writes, Recounts recounts, Findings findings) {
    this.recounts = recounts;
    this.writes = writes;
    this.findings = findings;
  }

  void checkAnswer(Answer answer) {
    HistoryEntry.Read read = answer.read();
    if (read.query().ranking() == null) {
      checkedReports.add(
          new ReplicaReport(read.node(), read.query().grouping(), read.query().rawSource()));
    } else {
      rankedReplicas.add(read.node());
    }
    compareWithRecount(answer, Violation.DIVERGED_REPLICA);
    findings.addCount("final reports compared with the recount", 1);
  }

  /** Checks an answer from the time of the load, unless one of its events could still change. */
  void checkConstantAnswer(Answer answer) {
    if (writes.selectSlices(answer.read().query()).stream()
        .allMatch(slice -> slice.isFinalIn(answer))) {
      compareWithRecount(answer, Violation.WRONG_SUMS);
      boolean isDeclared = answer.read().query().grouping().declaredFields() != DeclaredFields.NONE;
      findings.addCount(isDeclared ? Mechanism.DECLARED_REPORT : Mechanism.CONSTANT_DAY_REPORT, 1);
    } else {
      findings.addCount("reports that were not recounted, because an event could still change", 1);
    }
  }

  void checkCount(HistoryEntry.ReplicaCount count) {
    count.nodes().forEach(node -> runningNodesByReplica.put(node, count.nodes()));
    if (count.storedEventCount() != countEvents()) {
      findings.addViolation(
          Violation.DIVERGED_REPLICA, "%s, expected %d".formatted(count, countEvents()));
    }
  }

  /** Checks that the history had every report and the count of each of replicas. */
  void checkReplicasWereRead(List<String> replicas) {
    findings.addCount("distinct events in the final reports", countEvents());
    for (String node : replicas) {
      // A report through any running node reads all the running replicas.
      List<String> running = runningNodesByReplica.getOrDefault(node, List.of());
      long reportCount =
          checkedReports.stream()
              .filter(report -> running.contains(report.node))
              .filter(report -> Grouping.SINGLE_FIELD.contains(report.grouping))
              .map(report -> List.of(report.grouping, report.rawSource))
              .distinct()
              .count();
      if (reportCount < 2L * Grouping.SINGLE_FIELD.size()
          || running.stream().noneMatch(rankedReplicas::contains)) {
        findings.addViolation(Violation.INCOMPLETE_HISTORY, "final reads are missing for " + node);
      }
    }
  }

  private long countEvents() {
    return recounts.getRows(Grouping.CREATIVE).values().stream()
        .mapToLong(Sums::getEventCount)
        .sum();
  }

  private void compareWithRecount(Answer answer, Violation violation) {
    Map<String, Sums> expected = recounts.getRows(answer.read().query());
    Ranking ranking = answer.read().query().ranking();
    if (ranking == null) {
      findings.compareRows(violation, answer.describeRead(), answer.rows(), expected);
    } else {
      new RankingChecker(answer, ranking, findings).checkRanking(expected);
      findings.compareRows(
          violation,
          answer.describeRead(),
          answer.rows().keySet().stream(),
          answer.rows(),
          expected);
    }
  }
}
