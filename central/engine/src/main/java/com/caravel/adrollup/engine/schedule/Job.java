package com.caravel.adrollup.engine.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The scheduling identity of one query. Thread-safe. */
public final class Job {
  private final MorselScheduler normalScheduler;
  private final MorselScheduler lowPriorityScheduler;
  private final JobControl control;
  final Cancellation cancellation;

  /** The service attained so far. Guarded by the scheduler. */
  long startedTaskCount;

  /**
   * The scheduler whose thread is running a continuation or a composed task, and takes another task
   * afterwards. The first stage that those submit wakes no thread.
   */
  volatile @Nullable MorselScheduler continuingScheduler;

  Job(
      MorselScheduler normalScheduler,
      MorselScheduler lowPriorityScheduler,
      JobControl control,
      Cancellation cancellation) {
    this.normalScheduler = normalScheduler;
    this.lowPriorityScheduler = lowPriorityScheduler;
    this.control = control;
    this.cancellation = cancellation;
  }

  /** Returns the priority of the job's memory reservations, which is NORMAL or LOW. */
  public Priority getPriority() {
    return selectScheduler().getPriority();
  }

  public JobControl getControl() {
    return control;
  }

  /** Returns the scheduler of the job's next task. */
  MorselScheduler selectScheduler() {
    return switch (control.getPriority()) {
      case NORMAL -> normalScheduler;
      case BULK -> normalScheduler.bulkScheduler;
      case LOW -> lowPriorityScheduler;
    };
  }

  /**
   * Starts tasks 0 to {@code taskCount - 1} in order, at most {@code parallelism} at a time. The
   * result completes on a pool thread when no task is running, even after a failure.
   */
  public CompletableFuture<@Nullable Void> runStage(
      int taskCount, int parallelism, StageTask task) {
    Stage stage =
        taskCount == 0
            ? new Stage(this, 1, 1, (_, _) -> {})
            : new Stage(this, taskCount, parallelism, task);
    selectScheduler().submitStage(stage);
    return stage.completion;
  }

  /** Runs {@code task} as a stage of its own. */
  public <T> CompletableFuture<T> runTask(Supplier<T> task) {
    List<T> result = new ArrayList<>(1);
    return runStage(1, 1, (_, _) -> result.add(task.get())).thenApply(_ -> result.getFirst());
  }

  /**
   * Runs {@code task} as a stage of its own, and completes with the future that it returns. The
   * first stage that it submits may not start before it has returned.
   */
  public <T> CompletableFuture<T> composeTask(Supplier<CompletableFuture<T>> task) {
    List<CompletableFuture<T>> result = new ArrayList<>(1);
    Stage stage = new Stage(this, 1, 1, (_, _) -> result.add(task.get()));
    stage.submitsSuccessor = true;
    selectScheduler().submitStage(stage);
    return stage.completion.thenCompose(_ -> result.getFirst());
  }
}
