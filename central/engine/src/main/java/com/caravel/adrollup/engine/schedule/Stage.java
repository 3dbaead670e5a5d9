package com.caravel.adrollup.engine.schedule;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The progress of one parallel stage. Guarded by the scheduler to which it was last submitted. */
final class Stage {
  final Job job;
  final StageTask task;
  final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();

  /** Whether its only task usually ends by submitting the job's next stage. */
  boolean submitsSuccessor;

  /** True while the running tasks end, before the stage moves to another scheduler. */
  boolean isSuspended;

  /** The scheduler's count of started tasks when this stage was submitted or last served. */
  long waitStartCount;

  /** The job's rank when this stage was submitted or last served. */
  long rank;

  private final int taskCount;

  /** A stack, so that a thread that stays on this stage keeps its index and its cached state. */
  private final int[] idleWorkerIndexes;

  private int idleWorkerCount;
  private int nextTaskIndex;
  private @Nullable Throwable failure;

  /** A task that a thread has taken. */
  record Assignment(Stage stage, int workerIndex, int taskIndex) {}

  Stage(Job job, int taskCount, int parallelism, StageTask task) {
    this.job = job;
    this.task = task;
    this.taskCount = taskCount;
    int workerCount = Math.min(parallelism, taskCount);
    idleWorkerIndexes =
        IntStream.range(0, workerCount).map(index -> workerCount - 1 - index).toArray();
    idleWorkerCount = workerCount;
  }

  int getStartableTaskCount() {
    return failure == null && !isSuspended
        ? Math.min(idleWorkerCount, taskCount - nextTaskIndex)
        : 0;
  }

  Assignment startTask() {
    job.startedTaskCount++;
    return new Assignment(this, idleWorkerIndexes[--idleWorkerCount], nextTaskIndex++);
  }

  /** Returns whether this stage runs before {@code other}. */
  boolean precedesStage(Stage other) {
    return rank < other.rank
        || (rank == other.rank && job.startedTaskCount < other.job.startedTaskCount);
  }

  /** Records the end of a task, and returns true if the stage has ended or is ready to move. */
  boolean finishTask(int workerIndex, @Nullable Throwable taskFailure) {
    idleWorkerIndexes[idleWorkerCount++] = workerIndex;
    if (failure == null) {
      failure = taskFailure;
    }
    return idleWorkerCount == idleWorkerIndexes.length && getStartableTaskCount() == 0;
  }

  boolean hasRemainingTasks() {
    return failure == null && nextTaskIndex < taskCount;
  }

  /** Runs the continuations. Called without the scheduler's lock, after the stage has ended. */
  void completeFuture() {
    if (failure == null) {
      completion.complete(null);
    } else {
      completion.completeExceptionally(failure);
    }
  }
}
