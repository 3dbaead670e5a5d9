package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@link SnapshotCheck} while a period keeps changing: the replica recounts what has
 * changed since its last pass, on the snapshot that the query then reads. {@link StatementGate}
 * compares the changed hours with the peers and the logs afterwards.
 *
 * @param minPosition as in {@link SnapshotCheck}
 * @param expiredDayNodes as in {@link SnapshotCheck}
 * @param nodes the replicas that may recount
 */
record SnapshotRecount(
    TimeRange range,
    Coverage minPosition,
    Map<String, Long> minWatermarkMsByGroup,
    Set<String> expiredDayNodes,
    Set<String> nodes)
    implements SnapshotOperation.Read<SnapshotRecount.Result> {

  /**
   * A snapshot of node that has passed its recount.
   *
   * @param sourceBatches contains the log batches from which the range's rows were folded
   * @param changedHourStartsMs the hours that no pass has compared with the peers
   */
  record Snapshot(String node, Coverage sourceBatches, List<Long> changedHourStartsMs) {}

  /** One snapshot of each shard. */
  record Result(List<Snapshot> snapshots) {}

  /** Returns null if snapshot has wrong rows or rollups in the range. */
  @Nullable Result recountSnapshot(
      NodeEnvironment environment,
      StoreSnapshot snapshot,
      VerifiedContents verified,
      VerifiedSegments segments) {
    SnapshotCheck.checkPosition(snapshot, minPosition, minWatermarkMsByGroup);
    Recount recount =
        new Recount(
            environment,
            new ReconcileProtocol.PassRequest(0, range, RunKind.STATEMENT, false),
            verified,
            segments,
            new TaskState());
    for (var day : Hours.groupByDay(Hours.listHours(snapshot, range)).entrySet()) {
      if (recount.findRawDiscrepancy(snapshot, day.getValue()) != null
          || !recount.verifyRollups(snapshot, day.getKey())) {
        return null;
      }
    }
    List<HourDigest> changedHours = verified.listUnverifiedHours(snapshot, range);
    return new Result(
        List.of(
            new Snapshot(
                environment.nodeName(),
                changedHours.isEmpty()
                    ? verified.getSourceBatches(snapshot)
                    : snapshot.getCoverage(),
                changedHours.stream().map(HourDigest::hourStartMs).toList())));
  }

  @Override
  public Result mergeResults(List<Result> results) {
    return new Result(results.stream().flatMap(result -> result.snapshots().stream()).toList());
  }
}
