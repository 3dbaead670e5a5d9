package com.caravel.adrollup.billing;

import com.caravel.adrollup.billing.StatementNotes.UnadjustedPeriod;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.result.Timestamp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** For each statement, the result of {@link ExpiredStartRecount#computeChanges}. */
  private final List<List<StatementRow>> expiredStartChanges = new ArrayList<>();

  private final OverlapTotals overlapTotals;
  private final List<ForeignChanges> unstoredChanges = new ArrayList<>();
  private final Set<UnadjustedPeriod> ambiguousPeriods = new LinkedHashSet<>();

  private ChainBalance(StatementChain chain, OverlapTotals overlapTotals) {
    this.chain = chain;
    this.overlapTotals = overlapTotals;
  }

  /**
   * Counts next, and the periods of chain that have not expired under floors.
   *
   * @param replaced the successor of chain that next replaces
   */
  static ChainBalance compute(
      StatementChain chain,
      BilledPeriod next,
      @Nullable Statement replaced,
      RetentionFloors floors,
      TotalsSource totals)
      throws InterruptedException {
    List<Statement> statements =
        Stream.concat(chain.statements().stream(), Stream.ofNullable(replaced)).toList();
    List<SavedTotals> storedTotals =
        statements.stream().flatMap(statement -> statement.overlapTotals().stream()).toList();
    ChainBalance balance = new ChainBalance(chain, new OverlapTotals(totals, floors, storedTotals));
    List<BilledPeriod> billedPeriods = chain.listPeriods(next);
    List<BilledPeriod> counted = chain.listCountedPeriods(next, floors);
    for (List<StatementRow> rows : totals.queryAllTotals(counted)) {
      int index = balance.periods.size();
      CampaignSums unbilled = new CampaignSums();
      rows.forEach(unbilled::addRow);
      balance.periods.add(
          new PeriodBalance(index, billedPeriods.get(index), counted.get(index), unbilled));
    }
    for (PeriodBalance period : balance.periods) {
      balance.recountAroundOverlaps(period);
    }
    for (PeriodBalance period : balance.periods.subList(0, chain.statements().size())) {
      balance.subtractForeignChanges(period);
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
    ExpiredStartRecount recount = new ExpiredStartRecount(chain, statements, floors, totals);
    for (BilledPeriod period : chain.listExpiredStartPeriods(next, floors)) {
      balance.expiredStartChanges.add(
          recount.computeChanges(balance.expiredStartChanges.size(), period));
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
      Stream<StatementRow> changes =
          period.unbilled().listRows().stream()
              .filter(row -> !period.counted().isEmptyFor(row.advertiser()))
              .filter(row -> !chain.isExcluded(period.index(), row.advertiser()));
      adjustments.addAll(
          0,
          Stream.concat(changes, expiredStartChanges.get(period.index()).stream())
              .filter(row -> !purgedAdvertisers.contains(row.advertiser()))
              .sorted(StatementRow.KEY_ORDER)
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

  /** Returns whether the arguments count the period of adjustment as this does. */
  boolean isCountedAlike(
      StatementRow adjustment,
      List<BilledPeriod> countedPeriods,
      List<BilledPeriod> expiredStartPeriods) {
    PeriodBalance period = getPeriod(adjustment);
    long advertiser = adjustment.advertiser();
    if (hasExpired(adjustment)) {
      return !expiredStartPeriods.get(period.index()).isEmptyFor(advertiser);
    }
    return period
        .counted()
        .getRange(advertiser)
        .equals(countedPeriods.get(period.index()).getRange(advertiser));
  }

  /** Returns {@link Statement#attributedAdjustments} for the chain's successor. */
  List<StatementRow> getAttributedAdjustments() {
    return attributedAdjustments;
  }

  /** Returns {@link Statement#overlapTotals} for the chain's successor. */
  List<SavedTotals> listOverlapTotals() {
    return overlapTotals.listUsedTotals();
  }

  /** Returns the foreign changes that have amounts, and that only raw rows identify. */
  List<ForeignChanges> getUnstoredChanges() {
    return unstoredChanges;
  }

  /** Returns the periods whose changes an expired adjustment of format version 1 may hide. */
  List<UnadjustedPeriod> listAmbiguousPeriods() {
    return List.copyOf(ambiguousPeriods);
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
    findRecount(period, billed -> billed.getRange(amount.advertiser()))
        .ifPresent(recount -> recount.unbilled().subtractRow(amount));
  }

  /** Returns the period whose recount includes the range of period that getRange selects. */
  private Optional<PeriodBalance> findRecount(
      PeriodBalance period, Function<BilledPeriod, TimeRange> getRange) {
    long fromMs = getRange.apply(period.billed()).fromMs();
    for (PeriodBalance candidate : periods.subList(period.index(), periods.size())) {
      if (getRange.apply(candidate.counted()).containsTime(fromMs)) {
        return Optional.of(candidate);
      }
    }
    return Optional.empty();
  }

  /** Makes recount hold the same reading of each overlap that its foreign changes subtract. */
  private void recountAroundOverlaps(PeriodBalance recount) throws InterruptedException {
    Map<Long, List<ForeignChanges>> overlapsByAdvertiser = new HashMap<>();
    for (int index = 0; index < chain.statements().size(); index++) {
      for (ForeignChanges changes : chain.foreignChanges().get(index)) {
        TimeRange range = recount.counted().getRange(changes.advertiser());
        if (range.containsTime(changes.range().fromMs())
            && changes.range().toMs() <= range.toMs()
            && overlapTotals.readsPresentTotals(changes)) {
          overlapsByAdvertiser
              .computeIfAbsent(changes.advertiser(), _ -> new ArrayList<>())
              .add(changes);
        }
      }
    }
    recount.unbilled().listRows().stream()
        .filter(row -> overlapsByAdvertiser.containsKey(row.advertiser()))
        .forEach(recount.unbilled()::subtractRow);
    for (var entry : overlapsByAdvertiser.entrySet()) {
      overlapTotals
          .queryPresentTotals(
              entry.getKey(), recount.counted().getRange(entry.getKey()), entry.getValue())
          .forEach(recount.unbilled()::addRow);
    }
  }

  private void subtractForeignChanges(PeriodBalance period) throws InterruptedException {
    for (ForeignChanges changes : chain.foreignChanges().get(period.index())) {
      if (findRecount(period, billed -> billed.getRange(changes.advertiser())).isPresent()) {
        List<StatementRow> rows = overlapTotals.computeChanges(changes);
        rows.forEach(row -> subtractBilled(row, period));
        changes.cancelledAdjustments().forEach(row -> subtractBilled(row.negate(), period));
        if (!rows.isEmpty() && overlapTotals.needsRawRows(changes)) {
          unstoredChanges.add(changes);
        }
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
    long advertiser = adjustment.advertiser();
    // If adjustment belongs to an expired period, a change that it seems to settle is unbilled.
    if (candidates.stream()
        .anyMatch(period -> findRecount(period, billed -> billed.getRange(advertiser)).isEmpty())) {
      candidates.stream()
          .filter(period -> period.unbilled().findRow(adjustment) != null)
          .map(period -> UnadjustedPeriod.of(advertiser, period.billed().getRange(advertiser)))
          .forEach(ambiguousPeriods::add);
    }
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
