package com.caravel.adrollup.query.session;

import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.query.QuerySettings;
import com.caravel.adrollup.query.admission.AdmissionController;
import com.caravel.adrollup.query.admission.AdmissionQueue;
import com.caravel.adrollup.query.admission.QueryClass;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.query.session.ShardProtocol.Activity;
import com.caravel.adrollup.store.CorruptStoreException;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One snapshot of this node's replica, read under admission control. */
final class SnapshotSource implements SessionSource {
  private static final long WATERMARK_POLL_INTERVAL_MS = 20;

  private final NodeEnvironment environment;
  private final Supplier<StoreSnapshot> snapshotSupplier;
  private final AdmissionController admission;
  private final SessionOptions options;
  private final Cancellation cancellation = new Cancellation();
  private final CompletableFuture<StoreSnapshot> pinnedSnapshot = new CompletableFuture<>();
  private final Map<AdmissionQueue.Ticket, QueryClass> classByTicket = new LinkedHashMap<>();
  private List<SnapshotWatermarks> watermarks = List.of();
  private int pendingCallCount;
  private boolean admitted;

  SnapshotSource(
      NodeEnvironment environment,
      Supplier<StoreSnapshot> snapshotSupplier,
      AdmissionController admission,
      SessionOptions options) {
    this.environment = environment;
    this.snapshotSupplier = snapshotSupplier;
    this.admission = admission;
    this.options = options;
    pinSnapshot(
        environment.clock().getMonotonicMs()
            + environment.settings().getMillis(QuerySettings.WATERMARK_WAIT));
  }

  @Override
  public <P, R> CompletableFuture<R> runOperation(
      ShardOperation<P, R> operation, ShardRequest<P> request) {
    pendingCallCount++;
    return pinnedSnapshot
        .thenCompose(snapshot -> planAndRun(operation, request, snapshot))
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(translateFailure(failure)))
        .whenComplete(
            (_, _) -> {
              pendingCallCount--;
              releaseSnapshotIfUnused();
            });
  }

  @Override
  public List<SnapshotWatermarks> getWatermarks() {
    return watermarks;
  }

  @Override
  public Activity getActivity() {
    if (classByTicket.containsValue(QueryClass.LARGE)
        || classByTicket.containsValue(QueryClass.BACKGROUND)) {
      return Activity.LARGE_TASK;
    }
    if (classByTicket.keySet().stream().anyMatch(ticket -> !ticket.isQueued())) {
      return Activity.SMALL_TASK;
    }
    return pendingCallCount > 0 ? Activity.WAITING : Activity.NONE;
  }

  @Override
  public void close() {
    cancellation.cancel();
    pinnedSnapshot.cancel(false);
    List.copyOf(classByTicket.keySet()).forEach(AdmissionQueue.Ticket::cancelIfQueued);
    releaseSnapshotIfUnused();
  }

  private <P, R> CompletableFuture<R> planAndRun(
      ShardOperation<P, R> operation, ShardRequest<P> request, StoreSnapshot snapshot) {
    boolean mayReadArchive =
        !options.background()
            && snapshot.hasArchivedRows(request.query().fromMs(), request.query().toMs());
    return runAdmitted(
            mayReadArchive ? QueryClass.ARCHIVE : QueryClass.PLANNING,
            0,
            () -> operation.planTask(request, snapshot))
        .thenApply(
            task -> {
              cancellation.addListener(task.release());
              return task;
            })
        .thenCompose(
            task ->
                runAdmitted(
                    mayReadArchive
                        ? QueryClass.ARCHIVE
                        : admission.classifyTask(task.costMicros(), options.background()),
                    task.costMicros(),
                    () -> task.action().apply(cancellation)));
  }

  private <T> CompletableFuture<T> runAdmitted(
      QueryClass queryClass, long costMicros, Supplier<CompletableFuture<T>> task) {
    if (cancellation.isCancelled()) {
      throw new CancellationException();
    }
    // Refusing a later round would discard the work of the earlier ones.
    if (!admitted) {
      admission.checkCapacity(queryClass, options.advertiser());
      admitted = queryClass != QueryClass.PLANNING;
    }
    AdmissionQueue.Ticket ticket =
        admission.enqueueTask(queryClass, options.advertiser(), costMicros);
    classByTicket.put(ticket, queryClass);
    return ticket.runTask(task).whenComplete((_, _) -> classByTicket.remove(ticket));
  }

  /** Corruption that a scan discovers is repaired from a peer, so the query can succeed later. */
  private Throwable translateFailure(Throwable failure) {
    return Futures.unwrap(failure) instanceof CorruptStoreException cause
        ? ServiceException.unavailable(
            "replica_corrupt",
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
    } catch (RuntimeException e) {
      pinnedSnapshot.completeExceptionally(e);
      return;
    }
    SnapshotWatermarks snapshotWatermarks =
        new SnapshotWatermarks(environment.clock().getWallTimeMs(), snapshot.getWatermarksMs());
    long minWatermarkMs =
        Objects.requireNonNullElse(options.minWatermarkMs(), SnapshotWatermarks.NO_WATERMARK);
    List<String> laggingSites =
        environment.topology().getReportedGroups().stream()
            .filter(group -> snapshotWatermarks.getWatermarkMs(group) < minWatermarkMs)
            .map(SiteGroup::site)
            .distinct()
            .toList();
    Coverage missing =
        options.minPosition().isEmpty()
            ? Coverage.EMPTY
            : options
                .minPosition()
                .difference(snapshot.getCoverage())
                .difference(environment.topology().getLostCoverage());
    if (laggingSites.isEmpty() && missing.isEmpty()) {
      watermarks = List.of(snapshotWatermarks);
      pinnedSnapshot.complete(snapshot);
      return;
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
  }

  private void releaseSnapshotIfUnused() {
    if (cancellation.isCancelled() && pendingCallCount == 0 && !watermarks.isEmpty()) {
      pinnedSnapshot.resultNow().close();
    }
  }
}
