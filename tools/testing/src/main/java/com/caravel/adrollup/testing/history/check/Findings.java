package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.Mechanism;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The violations in a history, and counts of what was checked. */
public final class Findings {
  private static final int MAX_EXAMPLES_PER_TYPE = 5;

  /** The ways in which a history can break a promise. */
  public enum Violation {
    /** An answer lacks events that were acknowledged before its watermarks or position. */
    MISSING_EVENTS,
    /** An answer has more events than were sent, or a body that had been displaced. */
    EXCESS_EVENTS,
    /** The counts are possible, but the sums are not those of the events. */
    WRONG_SUMS,
    WRONG_COMPLETENESS,
    /**
     * A top-N report has a wrong order or size, or omits a group that ranks before its last row.
     */
    WRONG_RANKING,
    /** An event's listed bodies, their times of saving or their order differ from what was sent. */
    WRONG_REVISIONS,
    /** An unexpected status or acknowledgement, or a refusal without a retry hint. */
    INVALID_RESPONSE,
    /** A replica's final rollups, raw rows or event count differ from the recount. */
    DIVERGED_REPLICA,
    /** A copy that follows the change feed differs from the recount. */
    DIVERGED_WAREHOUSE,
    /** A statement has changed, or its chain does not bill each amount once. */
    WRONG_STATEMENT,
    /** A list omits a statement, a catalog entry or an open void that had been confirmed. */
    MISSING_DOCUMENT,
    /** A zone that was cut off answered a request that needs a quorum. */
    SUCCESS_WITHOUT_QUORUM,
    /** Reports or billing paused for too long outside a lost zone. */
    LONG_PAUSE,
    /** A corrupt file or backup, wrong rows or an invalid sealed day that no fault explains. */
    UNEXPLAINED_DAMAGE,
    /** The history does not prove that a required mechanism ran. */
    UNEXERCISED_MECHANISM,
    /** The history lacks the entries that a pass requires. */
    INCOMPLETE_HISTORY
  }

  private final Map<Violation, Integer> violationCounts = new EnumMap<>(Violation.class);
  private final List<String> examples = new ArrayList<>();
  private final Map<String, Long> counts = new TreeMap<>();

  public Set<Violation> getViolations() {
    return violationCounts.keySet();
  }

  public long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  /** Returns the counts, examples of each violation and the verdict. */
  public String formatReport() {
    List<String> lines = new ArrayList<>();
    counts.forEach((name, count) -> lines.add("%,14d  %s".formatted(count, name)));
    lines.addAll(examples);
    lines.add(violationCounts.isEmpty() ? "PASSED" : "FAILED " + violationCounts);
    return String.join("\n", lines);
  }

  void addViolation(Violation violation, String detail) {
    if (violationCounts.merge(violation, 1, Integer::sum) <= MAX_EXAMPLES_PER_TYPE) {
      examples.add(violation + ": " + detail);
    }
  }

  /** Adds a violation for each of keys whose row differs between actual and expected. */
  void compareRows(
      Violation violation,
      String source,
      Stream<String> keys,
      Map<String, Sums> actual,
      Map<String, Sums> expected) {
    keys.filter(key -> !Objects.equals(actual.get(key), expected.get(key)))
        .distinct()
        .forEach(
            key ->
                addViolation(
                    violation,
                    "%s, key %s: %s, expected %s"
                        .formatted(source, key, actual.get(key), expected.get(key))));
  }

  /** Adds a violation for each row that differs between actual and expected, or that one lacks. */
  void compareRows(
      Violation violation, String source, Map<String, Sums> actual, Map<String, Sums> expected) {
    compareRows(
        violation,
        source,
        Stream.concat(actual.keySet().stream(), expected.keySet().stream()),
        actual,
        expected);
  }

  void addCount(Mechanism mechanism, long count) {
    addCount(mechanism.getDescription(), count);
  }

  void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }
}
