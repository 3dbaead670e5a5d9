package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.check.Findings.Violation;
import com.caravel.adrollup.testing.history.record.LogPosition;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Ranking;
import com.caravel.adrollup.testing.history.record.Variant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each row of a report by creative has at least what was acknowledged before the
 * answer's watermarks or at the query's log position, at most what was sent before the answer
 * arrived, and nothing twice.
 */
final class RowChecker {
  /** The limits of one block's row. Sums are those of the original bodies. */
  private static final class Bounds {
    final long[] minCounts = new long[Variant.ALL.size()];
    final long[] maxCounts = new long[Variant.ALL.size()];
    Sums required = Sums.ZERO;
    Sums possible = Sums.ZERO;

    /** Returns the only row that these limits allow, or null if they allow several. */
    @Nullable Sums findExactRow() {
      if (!Arrays.equals(minCounts, maxCounts)) {
        return null;
      }
      long cost = required.cost();
      long revenue = 0;
      for (Variant variant : Variant.ALL) {
        cost += minCounts[variant.getRank()] * variant.getCostOffset();
        revenue += minCounts[variant.getRank()] * variant.getRevenue();
      }
      return required.withAmounts(cost, revenue);
    }
  }

  /**
   * A block's last limits that depended only on which of its attempts had been sent. They hold for
   * most answers, each of which can select every block.
   */
  private static final class CachedBounds {
    final List<SliceHistory> slices;
    final String key;
    final long minEventTimeMs;
    final long maxEventTimeMs;
    final List<SliceHistory.Attempt> attempts;
    Bounds bounds = new Bounds();
    @Nullable Sums exactRow;

    // The limits hold for answers in [fromMs, toMs) whose watermarks all exceed minWatermarkMs.
    long fromMs;
    long toMs;
    long minWatermarkMs;

    CachedBounds(List<SliceHistory> slices) {
      this.slices = slices;
      key = Integer.toString(slices.getFirst().block.id());
      minEventTimeMs = slices.getLast().getTimeMs();
      maxEventTimeMs = slices.getFirst().getTimeMs();
      attempts = slices.stream().flatMap(SliceHistory::listAttempts).distinct().toList();
    }

    /** Sets the range of answers for which the same attempts are sent as at answerTimeMs. */
    void setRange(long answerTimeMs) {
      fromMs = Long.MIN_VALUE;
      toMs = Long.MAX_VALUE;
      minWatermarkMs = Long.MIN_VALUE;
      for (SliceHistory.Attempt attempt : attempts) {
        if (attempt.getEarliestSentTimeMs() > answerTimeMs) {
          toMs = Math.min(toMs, attempt.getEarliestSentTimeMs());
        } else {
          fromMs = Math.max(fromMs, attempt.getEarliestSentTimeMs());
          if (attempt.acknowledgedTimeMs != Long.MAX_VALUE) {
            minWatermarkMs =
                Math.max(minWatermarkMs, attempt.acknowledgedTimeMs + attempt.maxClockOffsetMs);
          }
        }
      }
    }
  }

  /** The cached limits of all blocks of a history. */
  static final class BoundsCache {
    private final WriteIndex writes;
    private final Map<Integer, CachedBounds> byBlockId = new HashMap<>();
    private final List<CachedBounds> allBlocks;

    BoundsCache(WriteIndex writes) {
      this.writes = writes;
      allBlocks = writes.getBlocks().stream().map(CachedBounds::new).toList();
      allBlocks.forEach(cache -> byBlockId.put(cache.slices.getFirst().block.id(), cache));
    }

    private List<CachedBounds> selectBlocks(Query query) {
      return query.campaigns().isEmpty() && query.advertiser() == null
          ? allBlocks
          : writes.selectBlocks(query).parallelStream()
              .map(slices -> Objects.requireNonNull(byBlockId.get(slices.getFirst().block.id())))
              .toList();
    }
  }

  private record BlockRow(String key, List<SliceHistory> slices, Bounds bounds) {}

  private final Answer answer;
  private final Map<String, Long> watermarksAtRequest;
  private final Findings findings;
  private final long oldestWatermarkMs;
  private final @Nullable RankingChecker ranking;

  RowChecker(Answer answer, Map<String, Long> watermarksAtRequest, Findings findings) {
    this.watermarksAtRequest = watermarksAtRequest;
    this.answer = answer;
    this.findings = findings;
    this.oldestWatermarkMs = answer.watermarks().values().stream().min(Long::compare).orElse(0L);
    Ranking requested = answer.read().query().ranking();
    this.ranking = requested == null ? null : new RankingChecker(answer, requested, findings);
  }

  void checkRows(BoundsCache cache) {
    Query query = answer.read().query();
    Map<String, Sums> remainingRows = new HashMap<>(answer.rows());
    Map<String, Sums> omittedRows = new HashMap<>();
    List<BlockRow> blockRows =
        cache.selectBlocks(query).parallelStream()
            .map(this::createBlockRow)
            .filter(Objects::nonNull)
            .toList();
    for (BlockRow blockRow : blockRows) {
      String key = blockRow.key;
      Sums row = remainingRows.remove(key);
      if (Sums.ZERO.equals(row)) {
        reportRow(Violation.EXCESS_EVENTS, key, "the row has no events");
      }
      Bounds bounds = blockRow.bounds;
      if (row != null || ranking == null) {
        checkRow(key, Objects.requireNonNullElse(row, Sums.ZERO), bounds);
        countRequiredRow(blockRow.slices, bounds);
      } else {
        omittedRows.put(key, Objects.requireNonNull(bounds.findExactRow()));
      }
    }
    if (ranking != null) {
      ranking.checkRanking(omittedRows);
    }
    remainingRows.forEach(
        (key, row) -> reportRow(Violation.EXCESS_EVENTS, key, "no such event was sent: " + row));
  }

  /** Returns null if a top-N report omits the block's row, and that is no violation. */
  private @Nullable BlockRow createBlockRow(CachedBounds cache) {
    boolean isCached = updateCache(cache);
    Bounds bounds = isCached ? cache.bounds : computeBounds(cache.slices, this::isRequired);
    if (ranking != null) {
      Sums exactRow = isCached ? cache.exactRow : bounds.findExactRow();
      boolean mustBeListed =
          exactRow != null
              && exactRow.getEventCount() > 0
              && ranking.ranksBeforeEnd(Map.entry(cache.key, exactRow));
      if (!mustBeListed && !answer.rows().containsKey(cache.key)) {
        return null;
      }
    }
    return new BlockRow(cache.key, cache.slices, bounds);
  }

  /** Returns whether cache has the answer's limits afterwards. */
  private boolean updateCache(CachedBounds cache) {
    Query query = answer.read().query();
    long answerTimeMs = answer.read().response().timeMs();
    if (!query.selectsTime(cache.minEventTimeMs) || !query.selectsTime(cache.maxEventTimeMs)) {
      return false;
    }
    boolean isInRange = cache.fromMs <= answerTimeMs && answerTimeMs < cache.toMs;
    if (isInRange && cache.minWatermarkMs < oldestWatermarkMs) {
      return true;
    }
    for (SliceHistory.Attempt attempt : cache.attempts) {
      boolean isAcknowledged = attempt.acknowledgedTimeMs != Long.MAX_VALUE;
      if (isRequired(attempt)
          != (attempt.getEarliestSentTimeMs() <= answerTimeMs && isAcknowledged)) {
        return false;
      }
    }
    if (!isInRange) {
      cache.setRange(answerTimeMs);
      cache.bounds = computeBounds(cache.slices, this::isRequired);
      cache.exactRow = cache.bounds.findExactRow();
    }
    return true;
  }

  private boolean isRequired(SliceHistory.Attempt attempt) {
    return answer.coversAttempt(attempt) || isInPosition(attempt);
  }

  private boolean isInPosition(SliceHistory.Attempt attempt) {
    LogPosition position = answer.read().query().position();
    return position != null
        && (attempt.isAcknowledgedBefore(position.acknowledgedBeforeMs())
            || position.writeIds().contains(attempt.writeId));
  }

  /** Counts the rows that could have revealed a loss, because a pass requires some. */
  private void countRequiredRow(List<SliceHistory> slices, Bounds bounds) {
    long minCount = bounds.required.getEventCount();
    if (answer.read().query().position() != null) {
      Predicate<SliceHistory.Attempt> isRequiredAnyway =
          attempt ->
              answer.coversAttempt(attempt)
                  && (!isInPosition(attempt) || attempt.precedesWatermark(watermarksAtRequest));
      if (minCount > computeBounds(slices, isRequiredAnyway).required.getEventCount()) {
        findings.addCount(HistoryChecker.POSITION_ROWS, 1);
      }
    } else if (minCount > 0 && !answer.read().isolated()) {
      findings.addCount(HistoryChecker.REQUIRED_ROWS, 1);
    }
  }

  private Bounds computeBounds(
      List<SliceHistory> slices, Predicate<SliceHistory.Attempt> isRequired) {
    Bounds bounds = new Bounds();
    for (SliceHistory slice : slices) {
      SliceHistory.Outcomes outcomes =
          slice.getOutcomes(isRequired, answer.read().response().timeMs());
      if (outcomes.variants().isEmpty() || !answer.read().query().selectsTime(slice.getTimeMs())) {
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
    Sums asOriginals = row.withAmounts(originalCost, decodedCount * Variant.ORIGINAL.getRevenue());
    // At either limit the count determines the set of events, and so every sum. Between the limits
    // some shards have folded a write and others have not.
    boolean exact = eventCount == minCount || eventCount == maxCount;
    Sums expected = eventCount == minCount ? bounds.required : bounds.possible;
    if (decodedCount != eventCount
        || row.revenueCarry() != 0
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
