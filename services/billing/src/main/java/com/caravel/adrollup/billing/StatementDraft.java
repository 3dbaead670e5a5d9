package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.result.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the amounts of the successor of chain.
 *
 * @param replaced the statement that the successor cancels
 * @param settings the source of the retention floors
 */
record StatementDraft(
    PeriodTerms terms, StatementChain chain, @Nullable Statement replaced, Settings settings) {
  record Amounts(
      List<StatementRow> rows,
      List<StatementRow> adjustments,
      List<StatementRow> attributedAdjustments,
      List<Long> purgedAdvertisers,
      List<SavedTotals> overlapTotals,
      List<StatementNotes.UnadjustedPeriod> unadjustedPeriods) {}

  StatementDraft {
    // Only the continuation of a chain may start in expired time: it has no choice of start.
    long floorMs = settings.get(RetentionSettings.ROLLUP_FLOOR);
    if ((chain.lastId() == null || replaced != null)
        && Stream.concat(Stream.of(terms), Stream.ofNullable(replaced).map(Statement::getTerms))
            .flatMap(checked -> checked.toBilledPeriod().listRanges().stream())
            .anyMatch(range -> range.fromMs() < floorMs)) {
      throw ServiceException.invalidRequest(
          "data_expired",
          "The period starts before retention_rollup_floor=" + new Timestamp(floorMs));
    }
  }

  BilledPeriod getNewPeriod() {
    return terms.toBilledPeriod().excludeTimesBefore(settings.get(RetentionSettings.ROLLUP_FLOOR));
  }

  /** Returns the periods that the successor adjusts, and then its own. */
  List<BilledPeriod> listPeriods() {
    List<BilledPeriod> periods = new ArrayList<>(chain.listPeriods(getNewPeriod()));
    List<BilledPeriod> countedPeriods = listCountedPeriods();
    for (int index = 0; index < periods.size(); index++) {
      periods.set(
          index,
          periods
              .get(index)
              .combineRanges(
                  countedPeriods.get(index),
                  (range, counted) -> BilledPeriod.isEmpty(counted) ? counted : range));
    }
    return periods;
  }

  /**
   * Returns the smallest range that contains every range that {@link #computeAmounts} reads.
   *
   * @throws ServiceException {@code data_expired} if the new period cannot be counted
   */
  TimeRange getEnclosingRange() {
    checkCountable();
    long floorMs = settings.get(RetentionSettings.ROLLUP_FLOOR);
    // If other chains bill all of the period, its default range still has to be closed.
    BilledPeriod requested = terms.toBilledPeriod().excludeTimesBefore(floorMs);
    return Stream.concat(listCountedPeriods().stream(), Stream.of(requested))
        .flatMap(period -> period.listRanges().stream())
        .reduce(
            (left, right) ->
                new TimeRange(
                    Math.min(left.fromMs(), right.fromMs()), Math.max(left.toMs(), right.toMs())))
        .orElseThrow(
            () ->
                ServiceException.invalidRequest(
                    "data_expired",
                    "All events before to=%s have expired".formatted(terms.period().to())));
  }

  /** Returns {@link StatementNotes#expiredBefore}. */
  @Nullable Timestamp findExpiredBefore() {
    long floorMs = settings.get(RetentionSettings.ROLLUP_FLOOR);
    boolean hasExpired =
        Stream.concat(chain.listPeriods().stream(), Stream.of(terms.toBilledPeriod()))
            .flatMap(period -> period.listRanges().stream())
            .anyMatch(range -> range.fromMs() < floorMs);
    return hasExpired ? new Timestamp(floorMs) : null;
  }

  Amounts computeAmounts(TotalsSource totals, Supplier<Settings> currentSettings)
      throws InterruptedException {
    Map<Long, String> currencies = terms.getCurrencies();
    checkCountable();
    ChainBalance balance =
        ChainBalance.compute(chain, getNewPeriod(), replaced, RetentionFloors.of(settings), totals);

    // Some replicas may have applied a purge and others not. This node's topology is now at least
    // as new as that of each replica that answered.
    Set<Long> purged = currentSettings.get().get(RetentionSettings.PURGED_ADVERTISERS);
    List<StatementRow> rows = new ArrayList<>();
    List<StatementRow> adjustments = new ArrayList<>();
    if (replaced != null) {
      // Deleted events cannot be recounted, so their amounts move to the replacement.
      replaced.rows().stream().filter(row -> purged.contains(row.advertiser())).forEach(rows::add);
      replaced.adjustments().stream()
          .map(balance::addMissingPeriod)
          .filter(row -> purged.contains(row.advertiser()) || balance.hasExpired(row))
          .forEach(adjustments::add);
      adjustments.forEach(balance::subtractAdjustment);
    }
    balance.listNextRows().stream()
        .filter(row -> !purged.contains(row.advertiser()))
        .forEach(row -> rows.add(row.withLabels(currencies.get(row.advertiser()), null)));
    rows.sort(StatementRow.KEY_ORDER);
    adjustments.addAll(balance.listAdjustments(currencies, purged));
    return new Amounts(
        rows,
        adjustments,
        balance.getAttributedAdjustments(),
        purged.stream().filter(terms.period()::coversAdvertiser).toList(),
        balance.listOverlapTotals(),
        Stream.concat(
                new UnadjustedPeriodFinder(chain, getNewPeriod(), settings).findPeriods().stream(),
                balance.listAmbiguousPeriods().stream())
            .distinct()
            .toList());
  }

  private List<BilledPeriod> listCountedPeriods() {
    RetentionFloors floors = RetentionFloors.of(settings);
    List<BilledPeriod> periods = new ArrayList<>(chain.listCountedPeriods(getNewPeriod(), floors));
    List<BilledPeriod> expiredStartPeriods = chain.listExpiredStartPeriods(getNewPeriod(), floors);
    for (int index = 0; index < expiredStartPeriods.size(); index++) {
      periods.set(
          index,
          periods
              .get(index)
              .combineRanges(
                  expiredStartPeriods.get(index),
                  (counted, range) ->
                      BilledPeriod.isEmpty(range)
                          ? counted
                          : new TimeRange(
                              RetentionFloors.getFirstQuarterHour(range).fromMs(), range.toMs())));
    }
    return periods;
  }

  private void checkCountable() {
    RetentionFloors floors = RetentionFloors.of(settings);
    for (TimeRange range : chain.selectUncountable(getNewPeriod(), floors).listRanges()) {
      throw ServiceException.invalidRequest(
          "data_expired",
          "Raw events before %s have expired, and the range from %s to %s has a bound inside a quarter hour. Set accept_expired to bill only its whole quarter hours."
              .formatted(
                  new Timestamp(floors.rawFloorMs()),
                  new Timestamp(range.fromMs()),
                  new Timestamp(range.toMs())));
    }
  }
}
