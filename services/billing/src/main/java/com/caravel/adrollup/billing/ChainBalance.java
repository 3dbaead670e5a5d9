package com.caravel.adrollup.billing;

import com.caravel.adrollup.query.result.Timestamp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * For each period of a chain and for the one after it, the present totals minus everything that the
 * chain bills for it.
 */
final class ChainBalance {
  /** counted is the result of {@link StatementChain#listCountedPeriods} for billed. */
  private record PeriodBalance(
      int index, BilledPeriod billed, BilledPeriod counted, CampaignSums unbilled) {}

  private final StatementChain chain;
  private final List<PeriodTerms> terms = new ArrayList<>();

  /** Has one more element than terms. */
  private final List<PeriodBalance> periods = new ArrayList<>();

  private final List<StatementRow> attributedAdjustments = new ArrayList<>();

  private ChainBalance(StatementChain chain) {
    this.chain = chain;
  }

  /** Counts next, and the periods of chain that have not expired under floors. */
  static ChainBalance compute(
      StatementChain chain, BilledPeriod next, RetentionFloors floors, TotalsSource totals)
      throws InterruptedException {
    ChainBalance balance = new ChainBalance(chain);
    List<BilledPeriod> billedPeriods = chain.listPeriods(next);
    for (BilledPeriod counted : chain.listCountedPeriods(next, floors)) {
      int index = balance.periods.size();
      CampaignSums unbilled = new CampaignSums();
      totals.queryTotals(counted).forEach(unbilled::addRow);
      balance.periods.add(new PeriodBalance(index, billedPeriods.get(index), counted, unbilled));
    }
    for (Statement statement : chain.statements()) {
      if (statement.formatVersion() > 1) {
        statement.attributedAdjustments().forEach(balance::subtractAdjustment);
        statement.adjustments().forEach(balance::subtractAdjustment);
      }
      for (StatementRow row : statement.rows()) {
        balance.subtractBilled(row, balance.periods.get(balance.terms.size()));
      }
      balance.terms.add(statement.getTerms());
    }
    for (int index = chain.countAttributedStatements();
        index < chain.statements().size();
        index++) {
      for (StatementRow adjustment : chain.statements().get(index).adjustments()) {
        balance.attributeAdjustment(adjustment, balance.periods.subList(0, index));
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
    for (PeriodBalance period : periods.subList(0, terms.size()).reversed()) {
      currencies.putAll(terms.get(period.index()).getCurrencies());
      adjustments.addAll(
          0,
          period.unbilled().listRows().stream()
              .filter(row -> !purgedAdvertisers.contains(row.advertiser()))
              .filter(row -> !period.counted().isEmptyFor(row.advertiser()))
              .filter(row -> !chain.isCeded(period.index(), row.advertiser()))
              .map(
                  row ->
                      row.withLabels(
                          currencies.get(row.advertiser()), getStart(period, row.advertiser())))
              .toList());
    }
    return adjustments;
  }

  /** Returns the sums of the period after the chain, in key order. */
  List<StatementRow> listNextRows() {
    return periods.getLast().unbilled().listRows();
  }

  /** Returns whether countedPeriods has the same range as this for the period of adjustment. */
  boolean isCountedAlike(StatementRow adjustment, List<BilledPeriod> countedPeriods) {
    PeriodBalance period = getPeriod(adjustment);
    long advertiser = adjustment.advertiser();
    return period
        .counted()
        .getRange(advertiser)
        .equals(countedPeriods.get(period.index()).getRange(advertiser));
  }

  /** Returns {@link Statement#attributedAdjustments} for the chain's successor. */
  List<StatementRow> getAttributedAdjustments() {
    return attributedAdjustments;
  }

  /** Returns whether the period of adjustment can no longer be recounted. */
  boolean hasExpired(StatementRow adjustment) {
    return getPeriod(adjustment).counted().isEmptyFor(adjustment.advertiser());
  }

  /** Returns adjustment, in the chain's first period if it has format version 1. */
  StatementRow addMissingPeriod(StatementRow adjustment) {
    return adjustment.periodFrom() != null
        ? adjustment
        : adjustment.withLabels(null, getStart(periods.getFirst(), adjustment.advertiser()));
  }

  /** Counts adjustment as billed. */
  void subtractAdjustment(StatementRow adjustment) {
    subtractBilled(adjustment, getPeriod(adjustment));
  }

  /** Subtracts amount from period, or from the later one whose recount includes it. */
  private void subtractBilled(StatementRow amount, PeriodBalance period) {
    long advertiser = amount.advertiser();
    long fromMs = period.billed().getRange(advertiser).fromMs();
    for (PeriodBalance candidate : periods.subList(period.index(), periods.size())) {
      if (candidate.counted().getRange(advertiser).containsTime(fromMs)) {
        candidate.unbilled().subtractRow(amount);
        return;
      }
    }
  }

  private Timestamp getStart(PeriodBalance period, long advertiser) {
    return terms.get(period.index()).getBounds(advertiser).from();
  }

  private PeriodBalance getPeriod(StatementRow adjustment) {
    // An empty period has the start of its successor, so the last match is the adjusted one.
    return periods.subList(0, terms.size()).reversed().stream()
        .filter(period -> getStart(period, adjustment.advertiser()).equals(adjustment.periodFrom()))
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
      if (!period.counted().isEmptyFor(adjustment.advertiser())
          && adjustment.equals(period.unbilled().findRow(adjustment))) {
        attributeAmount(adjustment, period);
        return;
      }
    }
    StatementRow remainder = adjustment;
    for (PeriodBalance period : candidates.subList(1, candidates.size())) {
      StatementRow change = period.unbilled().findRow(adjustment);
      if (change != null && !period.counted().isEmptyFor(adjustment.advertiser())) {
        attributeAmount(change, period);
        remainder = remainder.add(change.negate());
      }
    }
    attributeAmount(remainder, candidates.getFirst());
  }

  private void attributeAmount(StatementRow amount, PeriodBalance period) {
    subtractBilled(amount, period);
    attributedAdjustments.add(amount.withLabels(null, getStart(period, amount.advertiser())));
  }
}
