package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.FoldSum;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a replica's {@link FoldSum}s until their batches are audited, so that an audit which fails,
 * or runs beside another, does not leave them to the lookups. Event loop only.
 */
final class FoldSumHistory {
  /** A lookup costs about this many times as much as a site's sum of one event. */
  private static final int LOOKUP_COST_RATIO = 8;

  /** For each site group. */
  private static final int MAX_INTERVAL_COUNT = 16;

  /**
   * What a replica has gained from one site group between two requests.
   *
   * @param repaired whether it has copied from a peer meanwhile, so that the sum may differ
   */
  record Interval(String group, Coverage batches, long sum, boolean repaired) {}

  private final List<Interval> intervals = new ArrayList<>();

  /** The unaudited batches of the intervals that the sites have confirmed. */
  private Coverage confirmed = Coverage.EMPTY;

  /**
   * Records that the sites agree with confirmedIntervals. Other replicas may have folded some of
   * their batches later, so those are audited only with the next intervals.
   */
  void confirmIntervals(List<Interval> confirmedIntervals) {
    for (Interval interval : confirmedIntervals) {
      if (intervals.remove(interval)) {
        confirmed = confirmed.union(interval.batches());
      }
    }
  }

  /** Adds latest, and returns the intervals that are cheaper to sum than to look up. */
  ReconcileProtocol.SumResponse addIntervals(
      List<FoldSum> latest, boolean repaired, Coverage audited) {
    confirmed = confirmed.difference(audited);
    latest.forEach(
        sum -> addInterval(new Interval(sum.group(), sum.batches(), sum.sum(), repaired)));
    intervals.removeIf(
        interval ->
            LOOKUP_COST_RATIO * interval.batches().difference(audited).getBatchCount()
                <= interval.batches().getBatchCount());
    return new ReconcileProtocol.SumResponse(List.copyOf(intervals), confirmed);
  }

  private void addInterval(Interval latest) {
    List<Interval> earlier =
        intervals.stream().filter(interval -> interval.group().equals(latest.group())).toList();
    if (earlier.size() < MAX_INTERVAL_COUNT) {
      intervals.add(latest);
    } else {
      Interval last = earlier.getLast();
      intervals.set(
          intervals.indexOf(last),
          new Interval(
              last.group(),
              last.batches().union(latest.batches()),
              last.sum() + latest.sum(),
              last.repaired() || latest.repaired()));
    }
  }
}
