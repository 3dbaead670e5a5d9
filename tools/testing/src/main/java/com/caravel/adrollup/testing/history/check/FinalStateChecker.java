package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.check.Findings.Violation;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.Ranking;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Compares each replica's final rollups, raw rows and event count with a recount of the writes. */
final class FinalStateChecker {
  private record ReplicaReport(String node, Grouping grouping, boolean rawSource) {}

  private final WriteIndex writes;
  private final Findings findings;
  private final Map<Grouping, Map<String, Sums>> recounts = new EnumMap<>(Grouping.class);
  private final Set<ReplicaReport> checkedReports = new HashSet<>();
  private final Set<String> countedReplicas = new HashSet<>();
  private final Set<String> rankedReplicas = new HashSet<>();

  FinalStateChecker(WriteIndex writes, Findings findings) {
    this.writes = writes;
    this.findings = findings;
  }

  void checkAnswer(Answer answer) {
    HistoryEntry.Read read = answer.read();
    Map<String, Sums> expected = getRecount(read.query().grouping());
    Set<String> keys = new HashSet<>(answer.rows().keySet());
    Ranking ranking = read.query().ranking();
    if (ranking == null) {
      keys.addAll(expected.keySet());
      checkedReports.add(
          new ReplicaReport(read.node(), read.query().grouping(), read.query().rawSource()));
    } else {
      new RankingChecker(answer, ranking, findings).checkRanking(expected);
      rankedReplicas.add(read.node());
    }
    for (String key : keys) {
      if (!Objects.equals(answer.rows().get(key), expected.get(key))) {
        findings.addViolation(
            Violation.DIVERGED_REPLICA,
            "%s, key %s: %s, expected %s"
                .formatted(answer.describeRead(), key, answer.rows().get(key), expected.get(key)));
      }
    }
    findings.addCount("final reports compared with the recount", 1);
  }

  void checkCount(HistoryEntry.ReplicaCount count) {
    countedReplicas.addAll(count.nodes());
    if (count.storedEventCount() != countEvents()) {
      findings.addViolation(
          Violation.DIVERGED_REPLICA, "%s, expected %d".formatted(count, countEvents()));
    }
  }

  /** Checks that the history had every report and the count of each of replicas. */
  void checkReplicasWereRead(List<String> replicas) {
    findings.addCount("distinct events in the final reports", countEvents());
    for (String node : replicas) {
      long reportCount = checkedReports.stream().filter(report -> report.node.equals(node)).count();
      if (reportCount < 2L * Grouping.values().length
          || !countedReplicas.contains(node)
          || !rankedReplicas.contains(node)) {
        findings.addViolation(Violation.INCOMPLETE_HISTORY, "final reads are missing for " + node);
      }
    }
  }

  private long countEvents() {
    return getRecount(Grouping.CREATIVE).values().stream().mapToLong(Sums::getEventCount).sum();
  }

  private Map<String, Sums> getRecount(Grouping grouping) {
    return recounts.computeIfAbsent(grouping, writes::recountEvents);
  }
}
