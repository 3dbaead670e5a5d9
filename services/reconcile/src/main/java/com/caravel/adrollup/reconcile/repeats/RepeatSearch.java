package com.caravel.adrollup.reconcile.repeats;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Joins the candidate rows of all shards with the rows that they may repeat, on one session's
 * snapshots. A slice whose rows exceed a limit is halved. Not thread-safe; methods block.
 */
record RepeatSearch(
    EventLoop loop,
    RepeatOperations operations,
    ReportQuery query,
    ClusterSession session,
    SearchLimits limits) {
  /** Below this length a slice would consist mostly of its margins. */
  private static final long MIN_SPLIT_DURATION_MS = 8 * RepeatRule.MINUTE_MS;

  /** Receives the paired events of one slice, and returns whether it needs more. */
  interface PairVisitor {
    boolean visitPairs(RepeatOperations.Occurrences paired) throws InterruptedException;
  }

  List<HourDigest> readDigests(TimeRange range, Map<String, Long> minWatermarkMsByGroup)
      throws InterruptedException {
    return callShards(
            operations.digests, new RepeatOperations.ReadDigests(range, minWatermarkMsByGroup))
        .hours();
  }

  List<SavedEvent> fetchEvents(List<Occurrence> occurrences) throws InterruptedException {
    return callShards(operations.events, new RepeatOperations.FetchEvents(occurrences)).items();
  }

  /**
   * Visits both events of every related pair that has an event in range. A visit is truncated only
   * if one id exceeds the limits. Returns false if visitor stopped it.
   */
  boolean visitPairs(TimeRange range, @Nullable Set<Long> advertisers, PairVisitor visitor)
      throws InterruptedException {
    Slice slice = new Slice(range, advertisers, HashRange.FULL);
    return searchSlice(true, slice, visitor)
        && searchSlice(false, slice.widenRange(RepeatRule.MINUTE_MS), visitor);
  }

  /** Works like {@link #visitPairs}, but may omit the pairs that have no event before range. */
  void visitPairsWithEarlierEvents(TimeRange range, PairVisitor visitor)
      throws InterruptedException {
    Slice slice = new Slice(range, null, HashRange.FULL);
    if (searchSlice(true, slice, visitor)) {
      searchSlice(
          false,
          slice.withRange(range.fromMs(), range.fromMs()).widenRange(RepeatRule.MINUTE_MS),
          visitor);
    }
  }

  private boolean searchSlice(boolean conversions, Slice slice, PairVisitor visitor)
      throws InterruptedException {
    boolean isDivisible = slice.getHashRangeSize() > 1;
    var candidates =
        callShards(
            operations.candidates,
            new RepeatOperations.FindCandidates(
                conversions,
                slice,
                Math.ceilDiv(limits.maxCandidateCount(), session.getShardCount())));
    if (candidates.items().isEmpty()) {
      return true;
    }
    if (!candidates.truncated() || !isDivisible) {
      Slice partners =
          slice.widenRange(conversions ? RepeatRule.CONVERSION_WINDOW_MS : RepeatRule.MINUTE_MS);
      var paired =
          callShards(
              operations.pairs,
              new RepeatOperations.FindPairs(
                  conversions,
                  partners,
                  candidates.items(),
                  Math.ceilDiv(limits.maxPairedCount(), session.getShardCount())));
      if (!paired.truncated() || !isDivisible) {
        return paired.items().isEmpty() || visitor.visitPairs(paired);
      }
    }
    // Each time slice of conversions would read the whole index, of which a hash slice reads its
    // share.
    List<Slice> halves =
        !conversions && slice.range().toMs() - slice.range().fromMs() >= MIN_SPLIT_DURATION_MS
            ? slice.splitByTime()
            : slice.splitByIdHash();
    return searchSlice(conversions, halves.getFirst(), visitor)
        && searchSlice(conversions, halves.getLast(), visitor);
  }

  private <P, R> R callShards(ShardOperation<P, R> operation, P parameters)
      throws InterruptedException {
    return Futures.await(
        Futures.composeOn(
            loop, () -> operation.gatherResult(new ShardRequest<>(query, parameters), session)));
  }
}
