package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.settings.Settings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** For each period of a chain, its present totals minus everything that the chain bills for it. */
final class ChainBalance {
  private record PeriodBalance(PeriodTerms terms, BilledPeriod retained, CampaignSums unbilled) {}

  private final List<PeriodBalance> periods = new ArrayList<>();
  private final List<StatementRow> attributedAdjustments = new ArrayList<>();

  private ChainBalance() {}

  /** Recounts the periods of chain that have not expired under settings. */
  static ChainBalance compute(StatementChain chain, Settings settings, TotalsSource totals)
      throws InterruptedException {
    ChainBalance balance = new ChainBalance();
    Iterator<BilledPeriod> retainedPeriods = chain.listRetainedPeriods(settings).iterator();
    for (Statement statement : chain.statements()) {
      if (statement.formatVersion() > 1) {
        statement.attributedAdjustments().forEach(balance::subtractAdjustment);
        statement.adjustments().forEach(balance::subtractAdjustment);
      }
      PeriodBalance period =
          new PeriodBalance(statement.getTerms(), retainedPeriods.next(), new CampaignSums());
      totals.queryTotals(period.retained()).forEach(period.unbilled()::addRow);
      statement.rows().forEach(period.unbilled()::subtractRow);
      balance.periods.add(period);
    }
    if (chain.statements().stream().allMatch(statement -> statement.formatVersion() == 1)) {
      for (int index = 0; index < chain.statements().size(); index++) {
        for (StatementRow adjustment : chain.statements().get(index).adjustments()) {
          balance.attributeAdjustment(adjustment, balance.periods.subList(0, index));
        }
      }
    }
    return balance;
  }

  /**
   * Returns the changes that no statement bills, by period and then in key order. Each has its
   * period's currency or, if that has none, the next one known.
   *
   * @param presentCurrencies gives an advertiser's catalog currency
   * @param purgedAdvertisers are omitted, because a purge is no refund
   */
  List<StatementRow> listAdjustments(
      Map<Long, String> presentCurrencies, Set<Long> purgedAdvertisers) {
    List<StatementRow> adjustments = new ArrayList<>();
    Map<Long, String> currencies = new HashMap<>(presentCurrencies);
    for (PeriodBalance period : periods.reversed()) {
      currencies.putAll(period.terms().getCurrencies());
      adjustments.addAll(
          0,
          period.unbilled().listRows().stream()
              .filter(row -> !purgedAdvertisers.contains(row.advertiser()))
              .filter(row -> !period.retained().isEmptyFor(row.advertiser()))
              .map(
                  row ->
                      row.withLabels(
                          currencies.get(row.advertiser()),
                          period.terms().getBounds(row.advertiser()).from()))
              .toList());
    }
    return adjustments;
  }

  /** Returns {@link Statement#attributedAdjustments} for the chain's successor. */
  List<StatementRow> getAttributedAdjustments() {
    return attributedAdjustments;
  }

  /** Returns whether the period of adjustment can no longer be recounted. */
  boolean hasExpired(StatementRow adjustment) {
    return getPeriod(adjustment).retained().isEmptyFor(adjustment.advertiser());
  }

  /** Returns adjustment, in the chain's first period if it has format version 1. */
  StatementRow addMissingPeriod(StatementRow adjustment) {
    return adjustment.periodFrom() != null
        ? adjustment
        : adjustment.withLabels(
            null, periods.getFirst().terms().getBounds(adjustment.advertiser()).from());
  }

  private void subtractAdjustment(StatementRow adjustment) {
    getPeriod(adjustment).unbilled().subtractRow(adjustment);
  }

  private PeriodBalance getPeriod(StatementRow adjustment) {
    // An empty period has the start of its successor, so the last match is the adjusted one.
    return periods.reversed().stream()
        .filter(
            period ->
                period
                    .terms()
                    .getBounds(adjustment.advertiser())
                    .from()
                    .equals(adjustment.periodFrom()))
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException("No period of the chain has adjustment=" + adjustment));
  }

  /**
   * Divides an adjustment of format version 1, which is a sum over candidates. If no single period
   * has changed by just that amount, the later periods count as settled and the first takes the
   * remainder, so the total is exact in every case.
   */
  private void attributeAdjustment(StatementRow adjustment, List<PeriodBalance> candidates) {
    for (PeriodBalance period : candidates) {
      if (!period.retained().isEmptyFor(adjustment.advertiser())
          && adjustment.equals(period.unbilled().findRow(adjustment))) {
        attributeAmount(adjustment, period);
        return;
      }
    }
    StatementRow remainder = adjustment;
    for (PeriodBalance period : candidates.subList(1, candidates.size())) {
      StatementRow change = period.unbilled().findRow(adjustment);
      if (change != null && !period.retained().isEmptyFor(adjustment.advertiser())) {
        attributeAmount(change, period);
        remainder = remainder.add(change.negate());
      }
    }
    attributeAmount(remainder, candidates.getFirst());
  }

  private void attributeAmount(StatementRow amount, PeriodBalance period) {
    period.unbilled().subtractRow(amount);
    attributedAdjustments.add(
        amount.withLabels(null, period.terms().getBounds(amount.advertiser()).from()));
  }
}
