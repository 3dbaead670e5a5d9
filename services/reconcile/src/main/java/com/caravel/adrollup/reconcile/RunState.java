package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Collects the results of one run's threads. Thread-safe. */
final class RunState {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunState.class);
  private static final int MAX_LISTED_DIFFERENCE_COUNT = 1_000;

  interface Task<T> {
    void run(T argument) throws IOException, InterruptedException;
  }

  private final NodeEnvironment environment;
  private final boolean logsResults;
  private final String id;
  private final Timestamp startedAt;
  private final Set<Difference> differences = new LinkedHashSet<>();
  private final Set<String> errors = new LinkedHashSet<>();
  private final Map<String, Double> progressByReplica = new HashMap<>();
  private final Map<Long, TaskStatus> auditsByTaskId = new HashMap<>();
  private @Nullable Timestamp finishedAt;
  private long rowCount;
  private long differenceCount;
  private boolean repaired;

  /** Unless logsResults is set, differences and errors are logged at the debug level. */
  RunState(NodeEnvironment environment, boolean logsResults) {
    this.logsResults = logsResults;
    this.environment = environment;
    id = HexFormat.of().toHexDigits(environment.random().nextLong());
    startedAt = getCurrentTime();
  }

  /** Blocks until task has run for each of arguments. */
  <T> void runInParallel(List<T> arguments, Task<T> task) {
    try (ExecutorService executor = environment.threads().createPerTaskExecutor("reconcile-call")) {
      for (T argument : arguments) {
        executor.execute(() -> runTask(task, argument));
      }
    }
  }

  /** Runs task, and records its failure as an error. */
  <T> void runTask(Task<T> task, T argument) {
    try {
      task.run(argument);
    } catch (IOException | InterruptedException | RuntimeException e) {
      addError(Objects.requireNonNullElse(e.getMessage(), e.toString()));
    }
  }

  synchronized void addDifference(Difference difference) {
    if (!differences.contains(difference)) {
      LOGGER
          .atLevel(logsResults ? Level.ERROR : Level.DEBUG)
          .log(
              "Reconciliation found a difference on node={}: {}",
              difference.node(),
              difference.detail());
      if (differenceCount++ < MAX_LISTED_DIFFERENCE_COUNT) {
        differences.add(difference);
      }
    }
  }

  synchronized void addError(String error) {
    if (errors.add(error)) {
      LOGGER
          .atLevel(logsResults ? Level.WARN : Level.DEBUG)
          .log("Reconciliation is incomplete: {}", error);
    }
  }

  /** Records an error, unless the replica is unavailable because this run has it rebuilt. */
  synchronized void addOmission(Omission omission) {
    if (differences.stream()
        .noneMatch(
            difference ->
                difference.kind() == Difference.Kind.RAW_ROWS
                    && difference.node().equals(omission.replica()))) {
      addError(
          "replica=%s is not fully checked: %s".formatted(omission.replica(), omission.reason()));
    }
  }

  synchronized void recordAuditStatus(long taskId, TaskStatus status) {
    status.omissions().forEach(this::addOmission);
    TaskStatus previous = auditsByTaskId.put(taskId, status);
    status.differences().stream()
        .skip(previous == null ? 0 : previous.differences().size())
        .forEach(this::addDifference);
  }

  synchronized boolean hasFailedAudit() {
    return auditsByTaskId.values().stream().anyMatch(status -> status.error() != null);
  }

  synchronized void recordPassStatus(String replica, TaskStatus status) {

    progressByReplica.merge(replica, status.progress(), Math::max);
    if (status.finished()) {
      rowCount += status.rowCount();
      status.omissions().forEach(this::addOmission);
      status.differences().forEach(this::addDifference);
    }
  }

  synchronized void finishRun(boolean lastPassWasClean) {
    repaired = lastPassWasClean && differenceCount > 0;
    finishedAt = getCurrentTime();
  }

  synchronized RunStatus getStatus() {
    double auditProgress =
        progressByReplica.isEmpty()
            ? auditsByTaskId.values().stream().mapToDouble(TaskStatus::progress).average().orElse(0)
            : 1;
    double progress =
        finishedAt != null
            ? 1
            : (auditProgress
                    + progressByReplica.values().stream()
                        .mapToDouble(share -> share)
                        .average()
                        .orElse(0))
                / 2;
    return new RunStatus(
        id,
        environment.nodeName(),
        startedAt,
        finishedAt,
        getCurrentTime(),
        progress,
        auditsByTaskId.values().stream().mapToLong(TaskStatus::rowCount).sum(),
        rowCount,
        differenceCount,
        List.copyOf(differences),
        repaired,
        List.copyOf(errors));
  }

  private Timestamp getCurrentTime() {
    return new Timestamp(environment.clock().getWallTimeMs());
  }
}
