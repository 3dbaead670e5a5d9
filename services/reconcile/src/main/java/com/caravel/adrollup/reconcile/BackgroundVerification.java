package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.replica.ReplicaStatus;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Verifies this replica before a statement needs it, as it would after the loss of a peer: the
 * closed times after a copy from a peer, and the range of a statement that had to omit it or to
 * recount it.
 */
final class BackgroundVerification {
  private static final long RETRY_DELAY_MS = 10_000;

  private final NodeEnvironment environment;
  private final Replica replica;
  private final ReplicaReconciler reconciler;
  private final AtomicReference<@Nullable TimeRange> requestedRange = new AtomicReference<>();
  private long verifiedRepairCount;
  private long earliestStartMs = Long.MIN_VALUE;

  BackgroundVerification(
      NodeEnvironment environment, Replica replica, ReplicaReconciler reconciler) {
    this.environment = environment;
    this.replica = replica;
    this.reconciler = reconciler;
    environment
        .rpc()
        .register(
            ReconcileProtocol.VERIFY,
            (_, request) -> {
              requestedRange.set(request.body());
              return CompletableFuture.completedFuture(Empty.MESSAGE);
            });
  }

  /** Returns the differences that it has found. Blocks; for one thread only. */
  List<Difference> verifyIfDue() throws InterruptedException {
    ReplicaStatus status = replica.getStatus();
    if (!status.ready()
        || status.repair() != null
        || environment.clock().getMonotonicMs() < earliestStartMs) {
      return List.of();
    }
    TimeRange range = requestedRange.getAndSet(null);
    boolean followsRepair = range == null && status.completedRepairCount() != verifiedRepairCount;
    if (followsRepair) {
      long closedBeforeMs =
          environment.clock().getWallTimeMs()
              - environment.settings().getMillis(CommonSettings.MAX_LATENESS);
      range = new TimeRange(0, Math.max(1, closedBeforeMs));
    }
    if (range == null) {
      return List.of();
    }
    TaskStatus result = reconciler.runBackgroundPass(range);
    if (result.error() != null) {
      earliestStartMs = environment.clock().getMonotonicMs() + RETRY_DELAY_MS;
    } else if (followsRepair) {
      verifiedRepairCount = status.completedRepairCount();
    }
    return result.differences();
  }
}
