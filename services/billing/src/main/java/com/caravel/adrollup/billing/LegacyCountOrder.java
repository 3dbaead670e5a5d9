package com.caravel.adrollup.billing;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Orders statements by the last time that a release before 0.3.0 counted their periods, which it
 * did for the statement itself and for each successor. Statements of later releases, including
 * replacements, do not change this order.
 */
final class LegacyCountOrder {
  private LegacyCountOrder() {}

  /**
   * Returns a comparator for the ids in comparedIds. May block.
   *
   * @param summaries all statements, replaced or not, with those of the ledger in its order
   */
  static Comparator<String> readComparator(
      StatementSource store, Collection<StatementSummary> summaries, Set<String> comparedIds)
      throws IOException, InterruptedException {
    // Format version 1 has no order of creation, so the later end counts as the later statement.
    List<StatementSummary> ordered =
        new ArrayList<>(
            summaries.stream()
                .filter(summary -> summary.createdAt() == null)
                .sorted(
                    Comparator.<StatementSummary>comparingLong(
                            summary -> summary.period().to().epochMs())
                        .thenComparing(summary -> summary.period().advertiser() != null))
                .toList());
    summaries.stream().filter(summary -> summary.createdAt() != null).forEach(ordered::add);

    // Each lookup can take a round trip, so only the chains of comparedIds are looked up.
    Set<String> relevantIds = new HashSet<>(comparedIds);
    Map<String, Integer> lastIndexesById = new HashMap<>();
    for (int index = 0; index < ordered.size(); index++) {
      StatementSummary summary = ordered.get(index);
      if (relevantIds.contains(summary.id()) || relevantIds.contains(summary.period().previous())) {
        relevantIds.add(summary.id());
        lastIndexesById.put(summary.id(), store.isLegacy(summary) ? index : -1);
      }
    }
    for (StatementSummary summary : ordered.reversed()) {
      Integer lastIndex = lastIndexesById.get(summary.id());
      String previous = summary.period().previous();
      if (lastIndex != null && previous != null) {
        lastIndexesById.merge(previous, lastIndex, Math::max);
      }
    }
    return Comparator.comparingInt(id -> lastIndexesById.getOrDefault(id, -1));
  }

  /**
   * Returns, for each of ids, the creation time of the last statement of its chain that a release
   * before 0.3.0 created. Those statements bill what was saved before that time. May block.
   *
   * @param summaries the statements that are not replaced
   */
  static ToLongFunction<String> readCountTimes(
      StatementSource store, List<StatementSummary> summaries, Set<String> ids)
      throws IOException, InterruptedException {
    Map<String, List<StatementSummary>> successorsById = new HashMap<>();
    for (StatementSummary summary : summaries) {
      String previous = summary.period().previous();
      if (previous != null) {
        successorsById.computeIfAbsent(previous, _ -> new ArrayList<>()).add(summary);
      }
    }
    Map<String, Long> timeMsById = new HashMap<>();
    for (StatementSummary summary : summaries) {
      if (ids.contains(summary.id())) {
        timeMsById.put(summary.id(), readCountTimeMs(store, summary, successorsById));
      }
    }
    return id -> Objects.requireNonNull(timeMsById.get(id));
  }

  private static long readCountTimeMs(
      StatementSource store,
      StatementSummary summary,
      Map<String, List<StatementSummary>> successorsById)
      throws IOException, InterruptedException {
    long timeMs = summary.getSavedBeforeMs();
    for (StatementSummary successor : successorsById.getOrDefault(summary.id(), List.of())) {
      if (store.isLegacy(successor)) {
        timeMs = Math.max(timeMs, readCountTimeMs(store, successor, successorsById));
      }
    }
    return timeMs;
  }
}
