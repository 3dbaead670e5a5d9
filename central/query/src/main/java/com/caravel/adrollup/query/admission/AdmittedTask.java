package com.caravel.adrollup.query.admission;

import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.transport.Futures;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call of a query on one replica, from its planning to its result. The methods of {@link
 * JobControl} are thread-safe; the others are for the event loop.
 */
final class AdmittedTask implements JobControl {
  final SessionAdmission session;
  final long startTimeMs;

  private final boolean mayReadArchive;
  private final boolean preemptible;
  private final AtomicLong threadMs = new AtomicLong();
  private AdmissionQueue.@Nullable Ticket ticket;

  /**
   * Every worker updates it after each task, and a lock would make them wait for a preempted one.
   */
  private final AtomicReference<WorkProgress> progress = new AtomicReference<>(WorkProgress.NONE);

  /** Never reset, so that a task does not regain a priority as its remaining work shrinks. */
  private final AtomicLong maxCostMs = new AtomicLong();

  AdmittedTask(SessionAdmission session, boolean mayReadArchive, boolean preemptible) {
    this.session = session;
    this.mayReadArchive = mayReadArchive;
    this.preemptible = preemptible;
    startTimeMs = session.environment.clock().getMonotonicMs();
  }

  <T> CompletableFuture<T> run(
      Function<JobControl, CompletableFuture<ShardTask<T>>> planner, Cancellation cancellation) {
    return runInSlot(
            mayReadArchive && !session.isBackground() ? QueryClass.ARCHIVE : QueryClass.SMALL,
            () -> planner.apply(this))
        .thenCompose(
            task -> {
              cancellation.addListener(task.release());
              return (task.maySkipRows()
                      ? CompletableFuture.completedFuture(true)
                      : admitWork(1_000 * task.costMicros()))
                  .thenCompose(
                      _ ->
                          runInSlot(
                              getQueryClass(), () -> task.action().apply(cancellation, this)));
            });
  }

  @Override
  public Priority getPriority() {
    return session.selectPriority(getQueryCostMs());
  }

  @Override
  public long getRank() {
    return session.computeRank(getProgress().remainingNanos());
  }

  @Override
  public CompletableFuture<?> admitWork(long costNanos) {
    return session.needsStriping(costNanos) && !session.exceedsCostLimit(costNanos)
        ? CompletableFuture.failedFuture(AdmissionErrors.createStripingRequest())
        : admitResult(costNanos);
  }

  @Override
  public CompletableFuture<?> admitResult(long costNanos) {
    WorkProgress announced =
        progress.updateAndGet(
            known ->
                new WorkProgress(
                    known.completedNanos(), Math.max(known.remainingNanos(), costNanos)));
    if (session.exceedsCostLimit(announced.completedNanos() + announced.remainingNanos())) {
      return CompletableFuture.failedFuture(AdmissionErrors.createNotSmallError());
    }
    updateCost();
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public void runTask(Runnable task) {
    long startMs = session.environment.clock().getMonotonicMs();
    task.run();
    // Most tasks take less than the clock's resolution, but the sum is unbiased.
    long durationMs = session.environment.clock().getMonotonicMs() - startMs;
    if (durationMs > 0) {
      threadMs.addAndGet(durationMs);
      session.recordThreadTime(getPriority(), durationMs);
      updateCost();
    }
  }

  @Override
  public void recordWork(long costNanos) {
    progress.updateAndGet(
        known ->
            new WorkProgress(
                known.completedNanos() + costNanos,
                Math.max(0, known.remainingNanos() - costNanos)));
    session.recordWork(costNanos);
  }

  @Override
  public long getCompletedNanos() {
    return getProgress().completedNanos();
  }

  WorkProgress getProgress() {
    return Objects.requireNonNull(progress.get());
  }

  /** Returns the time for which the task has occupied threads, running or waiting for the disk. */
  long getThreadMs() {
    return threadMs.get();
  }

  /** Returns the thread time of the announced work that remains. */
  long predictRemainingMs() {
    return session.predictThreadMs(getProgress().remainingNanos());
  }

  QueryClass getQueryClass() {
    if (session.isBackground()) {
      return QueryClass.BACKGROUND;
    }
    if (mayReadArchive) {
      return QueryClass.ARCHIVE;
    }
    return getQueryCostMs() > session.largeCostMs ? QueryClass.LARGE : QueryClass.SMALL;
  }

  boolean isQueued() {
    return ticket != null && ticket.isQueued();
  }

  void cancelIfQueued() {
    if (ticket != null) {
      ticket.cancelIfQueued();
    }
  }

  /** The later rounds of a costly query can be many cheap tasks. */
  private long getQueryCostMs() {
    return Math.max(maxCostMs.get(), session.getAttainedMs());
  }

  private void updateCost() {
    long costMs =
        Math.max(threadMs.get(), getProgress().completedNanos() / 1_000_000) + predictRemainingMs();
    long previousMs = maxCostMs.getAndAccumulate(costMs, Math::max);
    if (costMs > previousMs
        && session.needsTimeoutPredictor(costMs)
        && !session.needsTimeoutPredictor(previousMs)) {
      session.environment.loop().execute(() -> session.startTimeoutPredictor(this));
    }
  }

  /** The engine's scheduler orders preemptible work, and slots would only leave threads idle. */
  private <T> CompletableFuture<T> runInSlot(
      QueryClass queryClass, Supplier<CompletableFuture<T>> action) {
    if (session.isClosed()) {
      return CompletableFuture.failedFuture(new CancellationException());
    }
    if (preemptible && (queryClass == QueryClass.SMALL || queryClass == QueryClass.LARGE)) {
      return Futures.invokeSafely(action::get);
    }
    ticket =
        session
            .controller
            .getQueue(queryClass)
            .enqueueTask(new TaskRequest(session.getFlowKey(), 1 + maxCostMs.get(), getRank()));
    return ticket.runTask(action);
  }
}
