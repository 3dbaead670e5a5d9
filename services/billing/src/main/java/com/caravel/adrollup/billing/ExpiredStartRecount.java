package com.caravel.adrollup.billing;

import com.caravel.adrollup.query.result.Timestamp;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Recounts the ranges of {@link StatementChain#listExpiredStartPeriods}. The expired start does not
 * matter for a campaign that has no event in its quarter hour.
 *
 * @param statements those of chain, and then the replaced one, whose replacement copies its
 *     adjustments of these ranges
 */
record ExpiredStartRecount(
    StatementChain chain, List<Statement> statements, RetentionFloors floors, TotalsSource totals) {
  /** Returns the exactly known changes of period, which is at index in chain. May block. */
  List<StatementRow> computeChanges(int index, BilledPeriod period) throws InterruptedException {
    if (period.listRanges().isEmpty()) {
      return List.of();
    }
    Set<StatementRow> unknownCampaigns = new TreeSet<>(StatementRow.KEY_ORDER);
    unknownCampaigns.addAll(
        totals.queryTotals(period.mapRanges(RetentionFloors::getFirstQuarterHour)));
    CampaignSums unbilled = new CampaignSums();
    totals.queryTotals(period.mapRanges(floors::roundStartUp)).forEach(unbilled::addRow);
    statements.get(index).rows().forEach(unbilled::subtractRow);
    PeriodTerms terms = statements.get(index).getTerms();
    for (Statement successor : statements.subList(index + 1, statements.size())) {
      for (StatementRow adjustment : successor.adjustments()) {
        Timestamp from = terms.getBounds(adjustment.advertiser()).from();
        if (successor.formatVersion() == 1) {
          unknownCampaigns.add(adjustment);
        } else if (from.equals(adjustment.periodFrom())) {
          unbilled.subtractRow(adjustment);
        }
      }
    }
    Set<Long> overlappingAdvertisers = new HashSet<>();
    chain
        .foreignChanges()
        .get(index)
        .forEach(part -> overlappingAdvertisers.add(part.advertiser()));
    List<BilledPeriod> periods = chain.listPeriods();
    return unbilled.listRows().stream()
        .filter(row -> !period.isEmptyFor(row.advertiser()))
        .filter(row -> !overlappingAdvertisers.contains(row.advertiser()))
        .filter(row -> !unknownCampaigns.contains(row))
        .filter(row -> !mayIncludePredecessor(periods, index, row.advertiser()))
        .toList();
  }

  /**
   * Returns whether {@link StatementChain#listCountedPeriods} may ever have merged the range of
   * advertiser at index with earlier ones, whose changes its rows or adjustments would then
   * include.
   */
  private boolean mayIncludePredecessor(List<BilledPeriod> periods, int index, long advertiser) {
    // A statement records its rollup floor, but not its raw floor.
    Timestamp expiredBefore = statements.get(index).notes().expiredBefore();
    RetentionFloors mergingFloors =
        new RetentionFloors(
            floors.rawFloorMs(), expiredBefore == null ? Long.MIN_VALUE : expiredBefore.epochMs());
    long fromMs = periods.get(index).getRange(advertiser).fromMs();
    for (BilledPeriod predecessor : periods.subList(0, index).reversed()) {
      if (!predecessor.isEmptyFor(advertiser)
          && predecessor.getRange(advertiser).toMs() == fromMs) {
        fromMs = predecessor.getRange(advertiser).fromMs();
        if (mergingFloors.isReadable(fromMs)) {
          return true;
        }
      }
    }
    return false;
  }
}
