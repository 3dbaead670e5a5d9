package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.reconcile.UnauditedRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Statements of which each names the one before it as previous, oldest first.
 *
 * @param lastId null if the chain is empty
 * @param excludedAdvertisers for each statement, the advertisers whose range another chain adjusts
 * @param foreignChanges for each statement, what another chain bills of its other ranges
 */
record StatementChain(
    @Nullable String lastId,
    List<Statement> statements,
    List<Set<Long>> excludedAdvertisers,
    List<List<ForeignChanges>> foreignChanges) {
  StatementChain(@Nullable String lastId, List<Statement> statements) {
    this(
        lastId,
        statements,
        Collections.nCopies(statements.size(), Set.of()),
        Collections.nCopies(statements.size(), List.of()));
  }

  /** Returns a chain that bills nothing, and that ends where terms start. */
  static StatementChain createEmptyPredecessor(PeriodTerms terms) {
    PeriodTerms empty =
        terms.withRanges(
            terms
                .toBilledPeriod()
                .mapRanges(range -> new TimeRange(range.fromMs(), range.fromMs())));
    return new StatementChain(
        terms.period().previous(),
        List.of(
            new Statement(
                Statement.FORMAT_VERSION,
                empty.period(),
                List.of(),
                List.of(),
                List.of(),
                List.copyOf(empty.boundsByAdvertiser().values()),
                List.of(),
                StatementNotes.NONE,
                List.of())));
  }

  @Nullable PeriodTerms findLastTerms() {
    return statements.isEmpty() ? null : statements.getLast().getTerms();
  }

  List<BilledPeriod> listPeriods() {
    return statements.stream()
        .map(
            statement -> {
              Timestamp expiredBefore = statement.notes().expiredBefore();
              return statement
                  .getTerms()
                  .toBilledPeriod()
                  .excludeTimesBefore(
                      expiredBefore == null ? Long.MIN_VALUE : expiredBefore.epochMs());
            })
        .toList();
  }

  /** Returns each statement's period, without the ranges that another chain adjusts. */
  List<BilledPeriod> listAdjustedPeriods() {
    List<BilledPeriod> adjusted = new ArrayList<>();
    for (BilledPeriod period : listPeriods()) {
      SortedMap<Long, TimeRange> ranges = new TreeMap<>(period.rangesByAdvertiser());
      for (long advertiser : excludedAdvertisers.get(adjusted.size())) {
        long toMs = period.getRange(advertiser).toMs();
        ranges.put(advertiser, new TimeRange(toMs, toMs));
      }
      adjusted.add(new BilledPeriod(period.advertiser(), period.defaultRange(), ranges));
    }
    return adjusted;
  }

  /** Returns each statement's period, and then next. */
  List<BilledPeriod> listPeriods(BilledPeriod next) {
    return Stream.concat(listPeriods().stream(), Stream.of(next)).toList();
  }

  /**
   * Returns, for each statement's period and then for next, the ranges by which it is recounted.
   *
   * <p>If floors make the bound between two periods unreadable, the later one's range extends back
   * over the earlier one, which can no longer change and gets an empty range. A period without a
   * readable start in that way, or without a readable end, has an empty range too.
   */
  List<BilledPeriod> listCountedPeriods(BilledPeriod next, RetentionFloors floors) {
    List<BilledPeriod> periods = listPeriods(next);
    Long ownAdvertiser = next.advertiser();
    SortedMap<Long, List<TimeRange>> rangesByAdvertiser = new TreeMap<>();
    Stream.concat(
            periods.stream().flatMap(period -> period.rangesByAdvertiser().keySet().stream()),
            Stream.concat(
                Stream.ofNullable(ownAdvertiser),
                excludedAdvertisers.stream().flatMap(Set::stream)))
        .distinct()
        .forEach(
            id ->
                rangesByAdvertiser.put(
                    id,
                    listCountedRanges(
                        periods.stream().map(period -> period.getRange(id)).toList(),
                        index -> isExcluded(index, id),
                        floors)));
    List<TimeRange> defaultRanges =
        ownAdvertiser != null
            ? rangesByAdvertiser.getOrDefault(ownAdvertiser, List.of())
            : listCountedRanges(
                periods.stream().map(BilledPeriod::defaultRange).toList(), _ -> false, floors);
    List<BilledPeriod> counted = new ArrayList<>();
    for (TimeRange defaultRange : defaultRanges) {
      SortedMap<Long, TimeRange> ranges = new TreeMap<>();
      rangesByAdvertiser.forEach((id, list) -> ranges.put(id, list.get(counted.size())));
      counted.add(new BilledPeriod(ownAdvertiser, defaultRange, ranges));
    }
    return counted;
  }

  /**
   * Returns each statement's period with only the ranges that can still change and have all their
   * rollups, but that {@link #listCountedPeriods} omits for lack of a readable start.
   */
  List<BilledPeriod> listExpiredStartPeriods(BilledPeriod next, RetentionFloors floors) {
    List<BilledPeriod> counted = listCountedPeriods(next, floors);
    List<BilledPeriod> periods = new ArrayList<>();
    for (BilledPeriod adjusted : listAdjustedPeriods()) {
      periods.add(
          adjusted
              .selectRangesEmptyIn(counted.get(periods.size()))
              .mapRanges(
                  range ->
                      range.fromMs() >= floors.rollupFloorMs() && range.toMs() > floors.rawFloorMs()
                          ? range
                          : new TimeRange(range.toMs(), range.toMs())));
    }
    return periods;
  }

  /** Returns the ranges of next that cannot be counted, and empty ranges in place of the others. */
  BilledPeriod selectUncountable(BilledPeriod next, RetentionFloors floors) {
    return next.selectRangesEmptyIn(listCountedPeriods(next, floors).getLast());
  }

  /** Returns whether another chain adjusts the range of advertiser in the period at index. */
  boolean isExcluded(int index, long advertiser) {
    return index < statements.size() && excludedAdvertisers.get(index).contains(advertiser);
  }

  /** Returns whether no statement has yet divided the adjustments of format version 1. */
  boolean hasUnattributedAdjustments() {
    return statements.stream()
        .skip(countAttributedStatements())
        .anyMatch(statement -> !statement.adjustments().isEmpty());
  }

  /**
   * Returns the number of statements up to the last one above format version 1. In a cluster that
   * was once rolled back to release 0.1.0, statements of version 1 can follow that.
   */
  int countAttributedStatements() {
    return (int)
        statements.reversed().stream()
            .dropWhile(statement -> statement.formatVersion() == 1)
            .count();
  }

  List<UnauditedRange> listUnauditedRanges() {
    return statements.stream()
        .flatMap(statement -> statement.notes().unaudited().stream())
        .toList();
  }

  private static List<TimeRange> listCountedRanges(
      List<TimeRange> ranges, IntPredicate isExcluded, RetentionFloors floors) {
    List<TimeRange> counted = new ArrayList<>();
    // The preceding periods since the last readable bound.
    TimeRange pending = null;
    for (TimeRange range : ranges) {
      TimeRange empty = new TimeRange(range.toMs(), range.toMs());
      if (BilledPeriod.isEmpty(range)) {
        counted.add(empty);
        continue;
      }
      boolean canMerge = !isExcluded.test(counted.size());
      TimeRange merged =
          canMerge && pending != null && pending.toMs() == range.fromMs()
              ? new TimeRange(pending.fromMs(), range.toMs())
              : range;
      boolean hasStart = floors.isReadable(merged.fromMs());
      boolean hasEnd = floors.isReadable(merged.toMs());
      counted.add(hasStart && hasEnd ? merged : empty);
      pending = canMerge && hasStart && !hasEnd ? merged : null;
    }
    return counted;
  }
}
