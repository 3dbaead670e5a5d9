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
      List<Long> purgedAdvertisers) {}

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

  /** Returns the periods that {@link #computeAmounts} reads. */
  List<BilledPeriod> listPeriods() {
    return Stream.concat(chain.listRetainedPeriods(settings).stream(), Stream.of(getNewPeriod()))
        .toList();
  }

  /** Returns the smallest range that contains every range of {@link #listPeriods}. */
  TimeRange getEnclosingRange() {
    return listPeriods().stream()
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
    List<StatementRow> rows = new ArrayList<>(totals.queryTotals(getNewPeriod()));
    rows.replaceAll(row -> row.withLabels(currencies.get(row.advertiser()), null));
    ChainBalance balance = ChainBalance.compute(chain, settings, totals);

    // Some replicas may have applied a purge and others not. This node's topology is now at least
    // as new as that of each replica that answered.
    Set<Long> purged = currentSettings.get().get(RetentionSettings.PURGED_ADVERTISERS);
    rows.removeIf(row -> purged.contains(row.advertiser()));
    List<StatementRow> adjustments = new ArrayList<>();
    if (replaced != null) {
      // Deleted events cannot be recounted, so their amounts move to the replacement.
      replaced.rows().stream().filter(row -> purged.contains(row.advertiser())).forEach(rows::add);
      rows.sort(StatementRow.KEY_ORDER);
      replaced.adjustments().stream()
          .map(balance::addMissingPeriod)
          .filter(row -> purged.contains(row.advertiser()) || balance.hasExpired(row))
          .forEach(adjustments::add);
    }
    adjustments.addAll(balance.listAdjustments(currencies, purged));
    return new Amounts(
        rows,
        adjustments,
        balance.getAttributedAdjustments(),
        purged.stream().filter(terms.period()::coversAdvertiser).toList());
  }
}
