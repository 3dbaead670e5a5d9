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

  private static final int MAX_INTERVAL_COUNT = 16;

  /**
   * What a replica has gained between two requests.
   *
   * @param repaired whether it has copied from a peer meanwhile, so that the sum may differ
   */
  record Interval(Coverage batches, long sum, boolean repaired) {}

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
  ReconcileProtocol.SumResponse addInterval(Interval latest, Coverage audited) {
    confirmed = confirmed.difference(audited);
    if (intervals.size() < MAX_INTERVAL_COUNT) {
      intervals.add(latest);
    } else {
      Interval last = intervals.removeLast();
      intervals.add(
          new Interval(
              last.batches().union(latest.batches()),
              last.sum() + latest.sum(),
              last.repaired() || latest.repaired()));
    }
    intervals.removeIf(
        interval ->
            LOOKUP_COST_RATIO * interval.batches().difference(audited).getBatchCount()
                <= interval.batches().getBatchCount());
    return new ReconcileProtocol.SumResponse(List.copyOf(intervals), confirmed);
  }
}
