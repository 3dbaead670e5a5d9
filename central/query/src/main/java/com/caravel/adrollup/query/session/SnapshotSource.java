package com.caravel.adrollup.query.session;

import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.query.admission.AdmissionController;
import com.caravel.adrollup.query.admission.SessionAdmission;
import com.caravel.adrollup.query.admission.SessionOptions;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.query.session.ShardProtocol.Activity;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One snapshot of this node's replica, read under admission control. */
final class SnapshotSource implements SessionSource {
  private static final long WATERMARK_POLL_INTERVAL_MS = 20;

  private final NodeEnvironment environment;
  private final Supplier<StoreSnapshot> snapshotSupplier;
  private final ReadListener readListener;
  private final Runnable sessionCloser;
  private final SessionAdmission admission;
  private final SessionOptions options;
  private final DayStripe stripe;
  private final @Nullable Long completeAtMs;
  private final Cancellation cancellation = new Cancellation();
  private final CompletableFuture<StoreSnapshot> pinnedSnapshot = new CompletableFuture<>();

  /** The results of the calls that may still read the snapshot, even if they have been aborted. */
  private final Map<Integer, CompletableFuture<?>> pendingCalls = new TreeMap<>();

  private int nextCallNumber;

  private List<SnapshotWatermarks> watermarks = List.of();

  SnapshotSource(
      NodeEnvironment environment,
      Supplier<StoreSnapshot> snapshotSupplier,
      ReadListener readListener,
      AdmissionController admission,
      ShardProtocol.CallRequest request,
      Runnable sessionCloser) {
    this.sessionCloser = sessionCloser;
    stripe = request.stripe();
    options = request.options();
    completeAtMs = request.completeAtMs();
    this.readListener = readListener;
    this.environment = environment;
    this.snapshotSupplier = snapshotSupplier;
    this.admission = new SessionAdmission(environment, admission, options, true, this::abortCalls);

    pinSnapshot(
        environment.clock().getMonotonicMs()
            + environment.settings().getMillis(QuerySettings.WATERMARK_WAIT));
  }

  @Override
  public <P, R> CompletableFuture<R> runOperation(
      ShardOperation<P, R> operation, ShardRequest<P> request) {
    CompletableFuture<R> result = new CompletableFuture<>();
    int callNumber = nextCallNumber++;
    pendingCalls.put(callNumber, result);
    var _ =
        pinnedSnapshot
            .thenCompose(snapshot -> planAndRun(operation, request, snapshot))
            .whenComplete(
                (_, _) -> {
                  pendingCalls.remove(callNumber);
                  releaseSnapshotIfUnused();
                })
            .handle(
                (value, failure) ->
                    failure == null
                        ? result.complete(value)
                        : result.completeExceptionally(translateFailure(failure)));
    return result;
  }

  @Override
  public List<SnapshotWatermarks> getWatermarks() {
    return watermarks;
  }

  @Override
  public long getServiceTimeMs() {
    return admission.getServiceTimeMs();
  }

  @Override
  public Activity getActivity() {
    if (admission.hasLargeTask()) {
      return Activity.LARGE_TASK;
    }
    if (admission.hasRunningTask()) {
      return Activity.SMALL_TASK;
    }
    return pendingCalls.isEmpty() ? Activity.NONE : Activity.WAITING;
  }

  @Override
  public void close() {
    cancellation.cancel();
    pinnedSnapshot.cancel(false);
    admission.close();
    releaseSnapshotIfUnused();
  }

  private <P, R> CompletableFuture<R> planAndRun(
      ShardOperation<P, R> operation, ShardRequest<P> request, StoreSnapshot snapshot) {
    R immediateResult = operation.answerWithoutTask(admission);
    if (immediateResult != null) {
      return CompletableFuture.completedFuture(immediateResult);
    }
    boolean mayReadArchive =
        snapshot.hasArchivedRows(request.query().fromMs(), request.query().toMs());
    if (mayReadArchive && options.revocable()) {
      // A read of the archive cannot be cancelled quickly, and folds would wait for it.
      throw SessionErrors.createRevocationError(environment.nodeName());
    }
    return admission.runTask(
        mayReadArchive,
        operation.isPreemptible(),
        control -> operation.planStripeTask(request, snapshot, stripe, control),
        cancellation);
  }

  /** Fails the pending calls at once. A failed call closes its session, which stops the work. */
  private void abortCalls(ServiceException error) {
    List.copyOf(pendingCalls.values()).forEach(call -> call.completeExceptionally(error));
  }

  /** Corruption that a scan discovers is repaired from a peer, so the query can succeed later. */
  private Throwable translateFailure(Throwable failure) {
    return Futures.unwrap(failure) instanceof CorruptStoreException cause
        ? ServiceException.unavailable(
            SessionErrors.REPLICA_CORRUPT,
            "node=%s found corruption during the query: %s"
                .formatted(environment.nodeName(), cause.getMessage()),
            ShardProtocol.RETRY_AFTER_MS)
        : failure;
  }

  private void pinSnapshot(long deadlineMs) {
    if (cancellation.isCancelled()) {
      return;
    }
    StoreSnapshot snapshot;
    try {
      snapshot = snapshotSupplier.get();
      if (!PurgeVisibility.hasAppliedPurges(
          snapshot, environment.settings(), options.advertiser())) {
        snapshot.close();
        if (environment.clock().getMonotonicMs() >= deadlineMs) {
          throw PurgeVisibility.createPendingError(environment.nodeName());
        }
        environment.loop().schedule(WATERMARK_POLL_INTERVAL_MS, () -> pinSnapshot(deadlineMs));
        return;
      }
    } catch (RuntimeException e) {
      pinnedSnapshot.completeExceptionally(e);
      return;
    }
    if (!checkRequirement(snapshot, deadlineMs)) {
      return;
    }
    if (options.revocable()) {
      snapshot.retainRevocably(() -> environment.loop().execute(this::revokeSession));
      prepareRead(snapshot);
    } else {
      var _ =
          snapshot
              .retainFor(
                  options.background()
                      ? StoreSnapshot.Reader.BACKGROUND
                      : StoreSnapshot.Reader.INTERACTIVE)
              .whenComplete(
                  (retained, failure) -> {
                    if (failure != null) {
                      pinnedSnapshot.completeExceptionally(Futures.unwrap(failure));
                    } else if (cancellation.isCancelled()) {
                      retained.close();
                    } else if (checkRequirement(retained, deadlineMs)) {
                      prepareRead(retained);
                    }
                  });
    }
  }

  private void revokeSession() {
    if (!cancellation.isCancelled()) {
      abortCalls(SessionErrors.createRevocationError(environment.nodeName()));
      sessionCloser.run();
    }
  }

  private void prepareRead(StoreSnapshot snapshot) {
    SnapshotWatermarks snapshotWatermarks = readWatermarks(snapshot);
    var _ =
        (options.hasPosition() ? readListener : ReadListener.NONE)
            .prepareRead(snapshot)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    snapshot.close();
                    pinnedSnapshot.completeExceptionally(Futures.unwrap(failure));
                  } else if (cancellation.isCancelled()) {
                    snapshot.close();
                  } else {
                    watermarks = List.of(snapshotWatermarks);
                    pinnedSnapshot.complete(snapshot);
                  }
                });
  }

  private SnapshotWatermarks readWatermarks(StoreSnapshot snapshot) {
    return new SnapshotWatermarks(environment.clock().getWallTimeMs(), snapshot.getWatermarksMs());
  }

  /** Returns whether snapshot is recent enough. If not, closes it, and pins another or fails. */
  private boolean checkRequirement(StoreSnapshot snapshot, long deadlineMs) {
    SnapshotWatermarks snapshotWatermarks = readWatermarks(snapshot);
    if (completeAtMs != null
        && Completeness.isPartial(
            environment.topology(),
            new SnapshotWatermarks(
                Math.max(completeAtMs, snapshotWatermarks.pinnedAtMs()),
                snapshot.getWatermarksMs()))) {
      snapshot.close();
      pinnedSnapshot.completeExceptionally(SessionErrors.createStaleError(environment.nodeName()));
      return false;
    }
    long minWatermarkMs =
        Objects.requireNonNullElse(options.minWatermarkMs(), SnapshotWatermarks.NO_WATERMARK);
    List<String> laggingSites =
        environment.topology().getReportedGroups().stream()
            .filter(group -> snapshotWatermarks.getWatermarkMs(group) < minWatermarkMs)
            .map(SiteGroup::site)
            .distinct()
            .toList();
    Coverage required = options.getRequiredCoverage(environment.topology(), environment.nodeName());
    Coverage missing =
        required.isEmpty()
            ? Coverage.EMPTY
            : required
                .difference(snapshot.getCoverage())
                .difference(environment.topology().getLostCoverage());
    if (laggingSites.isEmpty() && missing.isEmpty()) {
      return true;
    }
    snapshot.close();
    if (environment.clock().getMonotonicMs() < deadlineMs) {
      environment.loop().schedule(WATERMARK_POLL_INTERVAL_MS, () -> pinSnapshot(deadlineMs));
    } else {
      pinnedSnapshot.completeExceptionally(
          missing.isEmpty()
              ? Completeness.createWatermarkError(minWatermarkMs, laggingSites)
              : Completeness.createPositionError(missing));
    }
    return false;
  }

  private void releaseSnapshotIfUnused() {
    if (cancellation.isCancelled() && pendingCalls.isEmpty() && !watermarks.isEmpty()) {
      pinnedSnapshot.resultNow().close();
    }
  }
}
