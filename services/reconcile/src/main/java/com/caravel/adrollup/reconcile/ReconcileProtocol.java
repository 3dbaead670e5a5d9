package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import java.util.List;
import java.util.Set;

/** The requests through which a run's coordinator and replicas work together. */
final class ReconcileProtocol {
  /**
   * Starts a replica's pass, or polls it if the replica already has passId.
   *
   * @param peersAreVerified whether the peers passed their raw row checks, so that their files may
   *     replace this replica's
   */
  record PassRequest(long passId, TimeRange range, RunKind kind, boolean peersAreVerified) {
    boolean isFull() {
      return kind == RunKind.FULL;
    }
  }

  /** Starts or polls the audit of batches. */
  record AuditRequest(long taskId, Coverage batches, long nodeTimeoutMs) {}

  /**
   * Asks for the replica's watermarks, and whether it has verified all of ranges.
   *
   * @param laggingReplicas see {@link FailureDetector#recordStatementPoll}
   */
  record CheckRequest(
      List<TimeRange> ranges, Set<String> laggingReplicas, List<String> timedOutSiteNodes) {}

  /**
   * Describes one snapshot. {@link VerifiedContents} defines sourceBatches.
   *
   * @param recountable whether a {@link SnapshotRecount} may verify the rest of the ranges
   * @param unverifiedRowCount the raw rows that such a recount would read
   * @param digest the sum of the digests of the hours in the ranges
   * @param expiredDaysVerified whether the long-term rollups in the ranges equal those of a peer
   * @param repairToken changes when the replica restarts, or reconciliation repairs its rows
   */
  record CheckResponse(
      boolean verified,
      boolean recountable,
      long unverifiedRowCount,
      long digest,
      boolean expiredDaysVerified,
      long repairToken,
      Coverage sourceBatches,
      Coverage coverage,
      SnapshotWatermarks watermarks) {}

  /**
   * Hour digests, and the coverage of the snapshot that has them.
   *
   * @param rawFloorMs earlier hours have no digest
   */
  record Digests(Coverage coverage, List<HourDigest> hours, long rawFloorMs) {}

  /** Refused until the replica contains requiredCoverage. */
  record DigestRequest(TimeRange range, Coverage requiredCoverage) {}

  /** Refused until the replica contains requiredCoverage. */
  record CoveredRequest(Coverage requiredCoverage) {}

  /** Refused until the replica contains requiredCoverage. It may forget the audited batches. */
  record SumRequest(Coverage requiredCoverage, Coverage audited) {}

  record SumResponse(List<FoldSumHistory.Interval> intervals, Coverage confirmed) {}

  record Confirmation(List<FoldSumHistory.Interval> intervals) {}

  static final Endpoint<PassRequest, TaskStatus> PASS =
      new Endpoint<>("reconcile.pass", PassRequest.class, TaskStatus.class, Access.CENTRAL);

  static final Endpoint<AuditRequest, TaskStatus> AUDIT =
      new Endpoint<>("reconcile.audit", AuditRequest.class, TaskStatus.class, Access.CENTRAL);

  static final Endpoint<DigestRequest, Digests> DIGESTS =
      new Endpoint<>("reconcile.digests", DigestRequest.class, Digests.class, Access.CENTRAL);

  static final Endpoint<Confirmation, Empty> CONFIRM_FOLD_SUMS =
      new Endpoint<>(
          "reconcile.confirm_fold_sums", Confirmation.class, Empty.class, Access.CENTRAL);
  static final Endpoint<SumRequest, SumResponse> GET_FOLD_SUMS =
      new Endpoint<>("reconcile.fold_sums", SumRequest.class, SumResponse.class, Access.CENTRAL);

  /** Returns the hashes, among the probes in the payload, of the bodies that the replica lacks. */
  static final Endpoint<CoveredRequest, long[]> FIND_ABSENT =
      new Endpoint<>("reconcile.find_absent", CoveredRequest.class, long[].class, Access.CENTRAL);

  /**
   * Unites the batch in the payload with the store, and returns the number of rows that it lacked.
   */
  static final Endpoint<CoveredRequest, Long> UNION =
      new Endpoint<>("reconcile.union", CoveredRequest.class, Long.class, Access.CENTRAL);

  static final Endpoint<CheckRequest, CheckResponse> CHECK =
      new Endpoint<>("reconcile.check", CheckRequest.class, CheckResponse.class, Access.CENTRAL);

  /** Asks for a {@link BackgroundVerification} of the range, and returns at once. */
  static final Endpoint<TimeRange, Empty> VERIFY =
      new Endpoint<>("reconcile.verify", TimeRange.class, Empty.class, Access.CENTRAL);

  static final Endpoint<Empty, Empty> PING =
      new Endpoint<>("reconcile.ping", Empty.class, Empty.class, Access.CENTRAL);

  static final long TIMEOUT_MS = 20_000;
  static final long POLL_INTERVAL_MS = 200;

  static final String REPLICA_BEHIND = "replica_behind";

  private ReconcileProtocol() {}

  static void checkCoverage(Coverage actual, Coverage required) {
    if (!actual.containsAll(required)) {
      throw ServiceException.unavailable(
          REPLICA_BEHIND,
          "The replica lacks %d batches".formatted(required.difference(actual).getBatchCount()),
          POLL_INTERVAL_MS);
    }
  }
}
