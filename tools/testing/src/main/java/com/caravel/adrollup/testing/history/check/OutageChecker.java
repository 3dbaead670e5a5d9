package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.check.Findings.Violation;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryEntry.Operation;
import com.caravel.adrollup.testing.history.record.HistoryEntry.Outage;
import com.caravel.adrollup.testing.history.record.OperationKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Checks that reports and billing continue outside a lost zone, and that nothing that needs a
 * quorum succeeds inside one that is cut off. A pause is a time without a success.
 */
final class OutageChecker {
  private static final long MAX_REPORT_PAUSE_MS = 10_000;
  private static final long MAX_OPERATION_PAUSE_MS = 30_000;
  private static final List<OperationKind> WRITE_KINDS =
      List.of(OperationKind.STATEMENT, OperationKind.CATALOG_UPLOAD, OperationKind.OPEN_VOID);

  private final Findings findings;
  private final List<Outage> outages = new ArrayList<>();
  private final List<Operation> operations = new ArrayList<>();
  private final Map<String, List<Long>> answerTimesByNode = new TreeMap<>();
  private final Map<String, List<Long>> currentAnswerTimesByNode = new HashMap<>();

  private final Map<String, Long> joinTimesByNode = new HashMap<>();
  private final Map<String, Long> leaveTimesByNode = new HashMap<>();

  OutageChecker(Findings findings) {
    this.findings = findings;
  }

  void addOutage(Outage outage) {
    outages.add(outage);
  }

  /** A node must answer from the first membership that has it to the first later one without it. */
  void addMembership(HistoryEntry.Membership membership) {
    long joinTimeMs = joinTimesByNode.isEmpty() ? 0 : membership.timeMs();
    for (String node : membership.nodes()) {
      joinTimesByNode.putIfAbsent(node, joinTimeMs);
      answerTimesByNode.putIfAbsent(node, new ArrayList<>());
    }
    joinTimesByNode.keySet().stream()
        .filter(node -> !membership.nodes().contains(node))
        .forEach(node -> leaveTimesByNode.putIfAbsent(node, membership.timeMs()));
  }

  void addOperation(Operation operation) {
    operations.add(operation);
  }

  void addAnswer(Answer answer) {
    HistoryEntry.Read read = answer.read();
    long timeMs = read.response().timeMs();
    answerTimesByNode.computeIfAbsent(read.node(), _ -> new ArrayList<>()).add(timeMs);
    if (!answer.completeness().required("status").asText().equals("partial")) {
      currentAnswerTimesByNode.computeIfAbsent(read.node(), _ -> new ArrayList<>()).add(timeMs);
    }
  }

  void checkOutages() {
    WRITE_KINDS.forEach(this::countLongestPause);
    for (Outage outage : outages) {
      checkReports(outage, "reports", answerTimesByNode);
      if (answerTimesByNode.keySet().containsAll(outage.nodes())) {
        // No site node is affected, so no answer needs to be partial.
        checkReports(outage, "reports that are not partial", currentAnswerTimesByNode);
      }
      WRITE_KINDS.forEach(kind -> checkWrites(outage, kind));
      if (outage.isCutOff()) {
        checkCutOffZone(outage);
      }
    }
  }

  private void checkReports(Outage outage, String subject, Map<String, List<Long>> timesByNode) {
    Set<String> nodes = new HashSet<>(answerTimesByNode.keySet());
    listOverlappingOutages(outage).forEach(other -> other.nodes().forEach(nodes::remove));
    long pauseMs =
        nodes.stream()
            .mapToLong(
                node ->
                    findLongestPause(
                        Math.clamp(
                            joinTimesByNode.getOrDefault(node, 0L), outage.fromMs(), outage.toMs()),
                        Math.clamp(
                            leaveTimesByNode.getOrDefault(node, Long.MAX_VALUE),
                            outage.fromMs(),
                            outage.toMs()),
                        timesByNode.getOrDefault(node, List.of())))
            .max()
            .orElse(outage.toMs() - outage.fromMs());
    checkPause(outage, subject, pauseMs, MAX_REPORT_PAUSE_MS);
  }

  /** The time during which a second outage leaves no quorum is not a pause. */
  private void checkWrites(Outage outage, OperationKind kind) {
    List<Long> timesMs = listConfirmationTimes(kind);
    for (Outage other : listOverlappingOutages(outage)) {
      if (!other.equals(outage)) {
        long endMs = Math.min(outage.toMs(), other.toMs());
        for (long timeMs = Math.max(outage.fromMs(), other.fromMs()); timeMs < endMs; timeMs++) {
          timesMs.add(timeMs);
        }
      }
    }
    checkPause(
        outage,
        kind.name(),
        findLongestPause(outage.fromMs(), outage.toMs(), timesMs),
        MAX_OPERATION_PAUSE_MS);
  }

  private List<Long> listConfirmationTimes(OperationKind kind) {
    Set<String> confirmedKeys = new HashSet<>();
    List<Long> timesMs = new ArrayList<>();
    for (Operation operation : operations) {
      // A repeated request returns an existing statement, which is no progress.
      if (operation.kind() == kind && confirmedKeys.addAll(operation.keys())) {
        timesMs.add(operation.response().timeMs());
      }
    }
    return timesMs;
  }

  /** No promise limits these pauses, which include the times in which a zone rejoins. */
  private void countLongestPause(OperationKind kind) {
    if (!outages.isEmpty()) {
      long fromMs = outages.stream().mapToLong(Outage::fromMs).min().orElseThrow();
      long toMs = outages.stream().mapToLong(Outage::toMs).max().orElseThrow();
      findings.addCount(
          "longest pause from the first outage to the last of %s, ms".formatted(kind),
          findLongestPause(fromMs, toMs, listConfirmationTimes(kind)));
    }
  }

  private void checkCutOffZone(Outage outage) {
    List<Operation> attempts =
        operations.stream()
            .filter(operation -> outage.nodes().contains(operation.node()))
            .filter(operation -> operation.kind().needsQuorum())
            .filter(operation -> outage.fromMs() < operation.timeMs())
            .filter(operation -> operation.response().timeMs() < outage.toMs())
            .toList();
    findings.addCount("operations attempted in a cut-off zone", attempts.size());
    if (attempts.stream().noneMatch(attempt -> attempt.kind() == OperationKind.STATEMENT)) {
      findings.addViolation(
          Violation.INCOMPLETE_HISTORY, "no statement was requested inside " + outage.name());
    }
    for (Operation attempt : attempts) {
      if (attempt.response().isSuccessful()) {
        findings.addViolation(
            Violation.SUCCESS_WITHOUT_QUORUM,
            "%s at time_ms=%d from %s succeeded during %s"
                .formatted(attempt.kind(), attempt.timeMs(), attempt.node(), outage.name()));
      }
    }
  }

  private List<Outage> listOverlappingOutages(Outage outage) {
    return outages.stream()
        .filter(other -> other.fromMs() < outage.toMs() && outage.fromMs() < other.toMs())
        .toList();
  }

  /** Returns the longest time in [fromMs, toMs] without one of successTimesMs. */
  private static long findLongestPause(long fromMs, long toMs, Collection<Long> successTimesMs) {
    long previousMs = fromMs;
    long longestMs = 0;
    for (long timeMs : new TreeSet<>(successTimesMs).subSet(fromMs, toMs)) {
      longestMs = Math.max(longestMs, timeMs - previousMs);
      previousMs = timeMs;
    }
    return Math.max(longestMs, toMs - previousMs);
  }

  private void checkPause(Outage outage, String subject, long pauseMs, long maxPauseMs) {
    String description = "longest pause during '%s' of %s".formatted(outage.name(), subject);
    findings.addCount(description + ", ms", pauseMs);
    if (pauseMs > maxPauseMs) {
      findings.addViolation(
          Violation.LONG_PAUSE,
          "%s is %d ms, expected at most %d".formatted(description, pauseMs, maxPauseMs));
    }
  }
}
