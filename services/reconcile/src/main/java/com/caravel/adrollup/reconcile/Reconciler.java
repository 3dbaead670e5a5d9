package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.reconcile.repeats.RepeatFinder;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Threads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts reconciliation runs, by schedule and on request, and scrubs this node's store. Any central
 * node can coordinate a run; concurrent runs only repeat work. Thread-safe; methods block.
 */
public final class Reconciler implements AutoCloseable {
  public static final TimeRange ALL_TIME = new TimeRange(0, Long.MAX_VALUE);

  private static final Logger LOGGER = LoggerFactory.getLogger(Reconciler.class);
  private static final String DOCUMENT_KIND = "reconciliation";
  private static final long PUBLISH_INTERVAL_MS = 5_000;
  private static final long ABANDONED_RUN_AGE_MS = 60_000;
  private static final long BACKGROUND_POLL_INTERVAL_MS = 1_000;

  private final NodeEnvironment environment;
  private final Replica replica;
  private final DocumentStore documents;
  private final FailureDetector detector;
  private final ReplicaReconciler replicaReconciler;
  private final ContinuousAudit continuousAudit;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  /** Held while a run starts, and while its status is published. */
  private final Lock statusLock = new ReentrantLock(/* fair= */ true);

  private volatile @Nullable RunState localRun;
  private volatile @Nullable RunStatus lastFinishedRun;
  private volatile long lastSuccessTimeMs;
  private long publishedVersion;

  public Reconciler(NodeEnvironment environment, Replica replica, DocumentStore documents)
      throws IOException {
    this.environment = environment;
    this.replica = replica;
    this.documents = documents;
    detector = new FailureDetector(environment);
    replicaReconciler =
        new ReplicaReconciler(
            environment, replica, detector, new RepairRecords(environment, documents));
    continuousAudit = new ContinuousAudit(environment, replica, documents, detector);
  }

  /**
   * Statements wait for these threads, also during a scheduled run, so their priority is normal.
   */
  public static ThreadFactory createThreadFactory(Threads threads) {
    return threads.createFactory("reconcile", Threads.Kind.COMPUTING);
  }

  public void setServingTableCheck(ServingTableCheck check) {
    replicaReconciler.setServingTableCheck(check);
  }

  /** Starts the schedules. The node that starts a scheduled run also searches for repeats. */
  public void start(RepeatFinder repeats) {
    startBackgroundTask(
        "audit-schedule", () -> continuousAudit.auditIfDue(replicaReconciler.getLastAuditTimeMs()));
    startBackgroundTask(
        "verify-schedule",
        new BackgroundVerification(environment, replica, replicaReconciler)::verifyIfDue);
    environment
        .threads()
        .startThread(
            "reconcile-schedule",
            () ->
                runPeriodically(
                    ReconcileSettings.RECONCILE_INTERVAL, () -> runScheduledWork(repeats)));
    environment
        .threads()
        .startThread(
            "scrub-schedule",
            () ->
                runPeriodically(
                    ReconcileSettings.SCRUB_INTERVAL,
                    () ->
                        Futures.await(
                            Futures.composeOn(
                                environment.loop(), () -> replica.getStore().scrub()))));
  }

  /** Starts a run, unless this node is coordinating one, in which case it returns null. */
  public @Nullable RunStatus startRun(TimeRange range, RunKind kind)
      throws IOException, InterruptedException {
    return startRun(range, kind, List.of());
  }

  /** Adds differences to the new run, or to the one that this node is coordinating. */
  private @Nullable RunStatus startRun(TimeRange range, RunKind kind, List<Difference> differences)
      throws IOException, InterruptedException {
    RunState run;
    statusLock.lockInterruptibly();
    try {
      RunState current = localRun;
      if (current != null && current.getStatus().finishedAt() == null) {
        differences.forEach(current::addDifference);
        return null;
      }
      run = new RunState(environment, /* logsResults= */ true);
      differences.forEach(run::addDifference);
      publishStatus(run);
      localRun = run;
    } finally {
      statusLock.unlock();
    }
    var client = new ReplicaClient(environment, detector, kind.getNodeTimeoutMs());
    var reconciliation = new ReconciliationRun(client, replica, documents, run, range, kind);
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    createThreadFactory(environment.threads())
        .newThread(
            () -> {
              try {
                reconciliation.reconcileRange();
              } finally {
                finished.complete(true);
              }
            })
        .start();
    environment.threads().startThread("reconcile-status", () -> publishUntilFinished(finished));
    return run.getStatus();
  }

  public ReconciliationStatus readStatus() throws IOException, InterruptedException {
    // In this order, the coverage includes the results of every finished run.
    List<RunStatus> runs = listRuns();
    AuditProgress progress = readAuditProgress();
    return new ReconciliationStatus(
        runs, progress.computeCoverage(), progress.computeDeletedCoverage());
  }

  /** Returns the latest run of each coordinator, newest first. */
  public List<RunStatus> listRuns() throws IOException, InterruptedException {
    Map<String, RunStatus> runsByCoordinator = new HashMap<>();
    for (DocumentId id : documents.listDocuments(DOCUMENT_KIND)) {
      byte[] content = documents.getLocalDocument(DOCUMENT_KIND, id.name());
      if (content != null) {
        runsByCoordinator.put(id.name(), Json.fromBytes(ByteBuffer.wrap(content), RunStatus.class));
      }
    }
    Optional.ofNullable(localRun)
        .ifPresent(run -> runsByCoordinator.put(environment.nodeName(), run.getStatus()));
    long nowMs = environment.clock().getWallTimeMs();
    List<RunStatus> runs =
        runsByCoordinator.values().stream()
            .filter(run -> !CommonSettings.isInFuture(run.updatedAt().epochMs(), nowMs))
            .filter(
                run ->
                    run.finishedAt() != null
                        || nowMs - run.updatedAt().epochMs() < ABANDONED_RUN_AGE_MS)
            .sorted(Comparator.comparingLong(run -> -run.startedAt().epochMs()))
            .toList();
    runs.reversed().forEach(this::recordOutcome);
    return runs;
  }

  /** Returns the differences of the last finished run that this node knows of. Does not block. */
  public long getLastDifferenceCount() {
    RunStatus run = lastFinishedRun;
    return run == null ? 0 : run.differenceCount();
  }

  /**
   * Returns the end of the last run without errors that this node knows of, or 0. Does not block.
   */
  public long getLastSuccessTimeMs() {
    return lastSuccessTimeMs;
  }

  @Override
  public void close() {
    closed.complete(true);
    replicaReconciler.close();
  }

  FailureDetector getFailureDetector() {
    return detector;
  }

  void checkExpiredDays(TimeRange range, Set<String> allowedNodes) {
    replicaReconciler.checkExpiredDays(range, allowedNodes);
  }

  VerifiedContents getVerifiedContents() {
    return replicaReconciler.getVerifiedContents();
  }

  SnapshotOperation<SnapshotRecount, SnapshotRecount.Result> createRecountOperation() {
    return replicaReconciler.createRecountOperation();
  }

  AuditProgress readAuditProgress() throws IOException, InterruptedException {
    return AuditProgress.read(documents);
  }

  AuditProgress readLocalAuditProgress() throws IOException {
    return AuditProgress.readLocalCopy(documents);
  }

  /** See {@link ContinuousAudit#auditSums}. Does not block. */
  CompletableFuture<?> startSumAudit(Coverage batches) {
    return CompletableFuture.runAsync(
        () -> continuousAudit.auditSums(batches),
        task -> environment.threads().startThread("statement-audit", task));
  }

  /** Repeats task. A run reports the differences that it returns, and completes their repair. */
  private void startBackgroundTask(String threadName, Callable<List<Difference>> task) {
    Runnable loop =
        () -> {
          while (!closed.isDone()) {
            try {
              if (!environment.threads().awaitCompletion(closed, BACKGROUND_POLL_INTERVAL_MS)) {
                List<Difference> differences = task.call();
                if (!differences.isEmpty()) {
                  var _ = startRun(ALL_TIME, RunKind.INCREMENTAL, differences);
                }
              }
            } catch (Exception e) {
              LOGGER.warn("The work of thread={} failed", threadName, e);
            }
          }
        };
    environment.threads().startThread(threadName, loop);
  }

  private void recordOutcome(RunStatus run) {
    if (run.finishedAt() != null) {
      lastFinishedRun = run;
      if (run.errors().isEmpty()) {
        lastSuccessTimeMs = run.finishedAt().epochMs();
      }
    }
  }

  private boolean runScheduledWork(RepeatFinder repeats) throws IOException, InterruptedException {
    boolean started = startRunIfDue();
    if (started) {
      repeats.searchClosedDays();
    }
    return started;
  }

  private boolean startRunIfDue() throws IOException, InterruptedException {
    long nowMs = environment.clock().getWallTimeMs();
    long intervalMs = environment.settings().getMillis(ReconcileSettings.RECONCILE_INTERVAL);
    return listRuns().stream()
            .allMatch(
                run ->
                    run.finishedAt() != null
                        && Math.abs(nowMs - run.startedAt().epochMs()) >= intervalMs)
        && startRun(ALL_TIME, RunKind.SCHEDULED) != null;
  }

  /**
   * Runs action at intervals that are up to 10% longer than the setting, so that nodes take turns.
   */
  private void runPeriodically(Setting<Duration> interval, Callable<?> action) {
    // A short first delay lets a node that restarts often still do the work.
    long maxDelayMs = Duration.ofHours(1).toMillis();
    while (!closed.isDone()) {
      try {
        long delayMs = Math.clamp(environment.settings().getMillis(interval), 1_000L, maxDelayMs);
        maxDelayMs = Long.MAX_VALUE;
        if (!environment
            .threads()
            .awaitCompletion(closed, delayMs + environment.random().nextLong(delayMs / 10))) {
          action.call();
        }
      } catch (Exception e) {
        LOGGER.warn("The work scheduled by {} failed", interval.key(), e);
      }
    }
  }

  private void publishUntilFinished(CompletableFuture<?> run) {
    boolean finished = false;
    while (!finished && !closed.isDone()) {
      try {
        finished = environment.threads().awaitCompletion(run, PUBLISH_INTERVAL_MS);
        publishStatus(Objects.requireNonNull(localRun));
      } catch (IOException | InterruptedException | ServiceException e) {
        LOGGER.warn("Cannot publish the reconciliation status: {}", e.toString());
      }
    }
  }

  private void publishStatus(RunState run) throws IOException, InterruptedException {
    statusLock.lockInterruptibly();
    try {
      RunStatus status = run.getStatus();
      recordOutcome(status);
      publishedVersion = Math.max(publishedVersion + 1, status.updatedAt().epochMs());
      documents.putDocument(
          DOCUMENT_KIND, environment.nodeName(), publishedVersion, Json.toBytes(status));
    } finally {
      statusLock.unlock();
    }
  }
}
