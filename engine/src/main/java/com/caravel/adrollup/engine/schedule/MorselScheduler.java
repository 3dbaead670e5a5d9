package com.caravel.adrollup.engine.schedule;

import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * Shares a worker pool among jobs. After every task a thread turns to the job that has run the
 * fewest tasks (least attained service), so a new query waits for at most one short task however
 * many large ones are running. Thread-safe.
 */
public final class MorselScheduler {
  /** A thread returns to the pool after this many tasks, so that the pool's other users can run. */
  private static final int TASKS_PER_TIME_SLICE = 8;

  private final EventLoop loop;
  private final WorkerPool pool;
  private final int maxThreadCount;
  private final List<Stage> stages = new ArrayList<>();
  private int threadCount;

  /** Creates a scheduler for up to {@code maxThreadCount} threads of {@code pool}. */
  public MorselScheduler(EventLoop loop, WorkerPool pool, int maxThreadCount) {
    this.loop = loop;
    this.pool = pool;
    this.maxThreadCount = maxThreadCount;
  }

  Priority getPriority() {
    return pool == WorkerPool.QUERY ? Priority.NORMAL : Priority.LOW;
  }

  public Job createJob(Cancellation cancellation) {
    return createJob(cancellation, null);
  }

  /** Creates a job that {@link #moveJobs} finds by {@code advertiser}, unless that is null. */
  public Job createJob(Cancellation cancellation, @Nullable Long advertiser) {
    return new Job(this, cancellation, advertiser);
  }

  /**
   * Continues the running jobs of {@code advertiser} on {@code target}, after their current tasks.
   */
  public synchronized void moveJobs(long advertiser, MorselScheduler target) {
    for (Stage stage : stages) {
      if (stage.job.advertiser != null && stage.job.advertiser == advertiser) {
        stage.job.scheduler = target;
      }
    }
  }

  void submitStage(Stage stage) {
    int newThreadCount;
    synchronized (this) {
      stages.add(stage);
      stage.isSuspended = false;
      int requiredThreadCount =
          stage.getStartableTaskCount() - (stage.job.continuingScheduler == this ? 1 : 0);
      stage.job.continuingScheduler = null;
      newThreadCount = Math.min(requiredThreadCount, maxThreadCount - threadCount);
      threadCount += newThreadCount;
    }
    for (int index = 0; index < newThreadCount; index++) {
      startTimeSlice();
    }
  }

  private void startTimeSlice() {
    loop.haltOnFailure(
        loop.offload(
            pool,
            () -> {
              runTimeSlice();
              return Boolean.TRUE;
            }));
  }

  private void runTimeSlice() {
    for (int taskCount = 0; taskCount < TASKS_PER_TIME_SLICE; taskCount++) {
      Stage.Assignment assignment = takeAssignmentOrExit();
      if (assignment == null) {
        return;
      }
      runAssignment(assignment);
    }
    startTimeSlice();
  }

  private synchronized Stage.@Nullable Assignment takeAssignmentOrExit() {
    Stage selected = null;
    for (Stage stage : stages) {
      if (stage.getStartableTaskCount() > 0
          && (selected == null
              || stage.job.startedTaskCount < selected.job.startedTaskCount
              || stage.job.cancellation.isCancelled())) {
        selected = stage;
      }
    }
    if (selected == null) {
      threadCount--;
      return null;
    }
    return selected.startTask();
  }

  private void runAssignment(Stage.Assignment assignment) {
    Stage stage = assignment.stage();
    RuntimeException failure = null;
    try {
      if (stage.job.cancellation.isCancelled()) {
        throw new CancellationException("The query was cancelled");
      }
      stage.task.runTask(assignment.workerIndex(), assignment.taskIndex());
    } catch (RuntimeException e) {
      failure = e;
    }
    synchronized (this) {
      stage.isSuspended = stage.job.scheduler != this;
      if (!stage.finishTask(assignment.workerIndex(), failure)) {
        return;
      }
      stages.remove(stage);
    }
    if (stage.hasRemainingTasks()) {
      stage.job.scheduler.submitStage(stage);
      return;
    }
    stage.job.continuingScheduler = this;
    stage.completeFuture();
    stage.job.continuingScheduler = null;
  }
}
