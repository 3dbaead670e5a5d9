package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a snapshot must meet before a statement reads it. A replica that fails it refuses the query,
 * which then goes to another replica.
 *
 * @param acceptedBatches the batches that are audited, or that the statement lists as unaudited
 * @param minPosition the batches that the reachable sites had acknowledged before the request, and
 *     those of the other sites that are billed
 * @param expiredDayNodes the replicas that may supply expired days
 * @param nodes the replicas that had verified the range when the view was opened
 */
record SnapshotCheck(
    TimeRange range,
    Coverage acceptedBatches,
    Coverage minPosition,
    Map<String, Long> minWatermarkMsByGroup,
    Set<String> expiredDayNodes,
    Set<String> nodes)
    implements SnapshotOperation.Read<Boolean> {
  /**
   * Returns false if the rows have changed. That is no refusal, because the peers receive the same
   * events, and the query would end by waiting for one that is down.
   */
  boolean checkSnapshot(StoreSnapshot snapshot, VerifiedContents verified) {
    checkPosition(snapshot, minPosition, minWatermarkMsByGroup);
    return verified.containsRange(snapshot, range)
        && acceptedBatches.containsAll(verified.getSourceBatches(snapshot));
  }

  static void checkNode(String nodeName, Set<String> nodes) {
    if (!nodes.contains(nodeName)) {
      throw StatementGate.createError("the replica lags, or has not verified the period");
    }
  }

  static void checkPosition(
      StoreSnapshot snapshot, Coverage minPosition, Map<String, Long> minWatermarkMsByGroup) {
    SnapshotOperation.checkWatermarks(snapshot, minWatermarkMsByGroup);
    if (!snapshot.getCoverage().containsAll(minPosition)) {
      throw StatementGate.createError("the replica lacks acknowledged events");
    }
  }

  @Override
  public Boolean mergeResults(List<Boolean> results) {
    return !results.contains(false);
  }
}
