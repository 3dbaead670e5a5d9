package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.check.Findings.Violation;
import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.Variant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Checks that each row of a report by creative has at least what was acknowledged before the
 * answer's watermarks, at most what was sent before the answer arrived, and nothing twice.
 */
final class RowChecker {
  /** The limits of one block's row. Sums are those of the original bodies. */
  private static final class Bounds {
    final long[] minCounts = new long[Variant.ALL.size()];
    final long[] maxCounts = new long[Variant.ALL.size()];
    Sums required = Sums.ZERO;
    Sums possible = Sums.ZERO;
  }

  private final Answer answer;
  private final Findings findings;
  private final Map<String, Long> clientWatermarksMs = new HashMap<>();

  RowChecker(Answer answer, long maxClockOffsetMs, Findings findings) {
    answer
        .watermarks()
        .forEach((site, timeMs) -> clientWatermarksMs.put(site, timeMs - maxClockOffsetMs));
    this.answer = answer;
    this.findings = findings;
  }

  void checkRows(WriteIndex writes) {
    Map<String, Sums> remainingRows = new HashMap<>(answer.rows());
    for (List<SliceHistory> slices : writes.getBlocks()) {
      Block block = slices.getFirst().block;
      if (answer.read().query().selectsBlock(block)) {
        String key = Integer.toString(block.id());
        Sums row = remainingRows.remove(key);
        if (Sums.ZERO.equals(row)) {
          reportRow(Violation.EXCESS_EVENTS, key, "the row has no events");
        }
        checkRow(key, Objects.requireNonNullElse(row, Sums.ZERO), computeBounds(slices));
      }
    }
    remainingRows.forEach(
        (key, row) -> reportRow(Violation.EXCESS_EVENTS, key, "no such event was sent: " + row));
  }

  private Bounds computeBounds(List<SliceHistory> slices) {
    Bounds bounds = new Bounds();
    for (SliceHistory slice : slices) {
      SliceHistory.Outcomes outcomes =
          slice.getOutcomes(clientWatermarksMs, answer.read().response().timeMs());
      if (outcomes.variants().isEmpty()
          || !answer.read().query().selectsTime(slice.block.getSliceTimeMs(slice.index))) {
        continue;
      }
      bounds.possible = bounds.possible.plus(slice.getOriginalSums());
      if (!outcomes.mayBeAbsent()) {
        bounds.required = bounds.required.plus(slice.getOriginalSums());
      }
      for (Variant variant : outcomes.variants()) {
        bounds.maxCounts[variant.getRank()] += slice.block.sliceSize();
        if (!outcomes.mayBeAbsent() && outcomes.variants().size() == 1) {
          bounds.minCounts[variant.getRank()] += slice.block.sliceSize();
        }
      }
    }
    return bounds;
  }

  private void checkRow(String key, Sums row, Bounds bounds) {
    long eventCount = row.getEventCount();
    long minCount = bounds.required.getEventCount();
    long maxCount = bounds.possible.getEventCount();
    checkCount(key, "events", eventCount, minCount, maxCount);
    long decodedCount = 0;
    long originalCost = row.cost();
    for (Variant variant : Variant.ALL) {
      long count = variant.decodeCount(row.revenue());
      int rank = variant.getRank();
      checkCount(key, variant.name(), count, bounds.minCounts[rank], bounds.maxCounts[rank]);
      decodedCount += count;
      originalCost -= count * variant.getCostOffset();
    }
    Sums asOriginals =
        new Sums(
            row.impressions(),
            row.clicks(),
            row.conversions(),
            originalCost,
            decodedCount * Variant.ORIGINAL.getRevenue());
    // At either limit the count determines the set of events, and so every sum. Between the limits
    // some shards have folded a write and others have not.
    boolean exact = eventCount == minCount || eventCount == maxCount;
    Sums expected = eventCount == minCount ? bounds.required : bounds.possible;
    if (decodedCount != eventCount
        || originalCost < bounds.required.cost()
        || originalCost > bounds.possible.cost()
        || (exact && !asOriginals.equals(expected))) {
      reportRow(
          Violation.WRONG_SUMS,
          key,
          "%s, with limits %s and %s".formatted(asOriginals, bounds.required, bounds.possible));
    }
    if (maxCount > 0) {
      findings.addCount(exact ? "rows checked exactly" : "rows checked against limits", 1);
    }
    if (minCount > 0 && !answer.read().isolated()) {
      findings.addCount(HistoryChecker.REQUIRED_ROWS, 1);
    }
  }

  private void checkCount(String key, String name, long count, long minCount, long maxCount) {
    if (count < minCount || count > maxCount) {
      reportRow(
          count < minCount ? Violation.MISSING_EVENTS : Violation.EXCESS_EVENTS,
          key,
          "%s=%d, expected %d to %d".formatted(name, count, minCount, maxCount));
    }
  }

  private void reportRow(Violation violation, String key, String detail) {
    findings.addViolation(
        violation, "%s, creative %s: %s".formatted(answer.describeRead(), key, detail));
  }
}
