package com.caravel.adrollup.engine.schedule;

import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * Shares a worker pool among jobs. After every task a thread turns to the job of the lowest rank,
 * and among equal ranks to the one that has run the fewest tasks. So a new query waits for at most
 * one short task however many large ones are running. {@link Priority#BULK} jobs move to a
 * scheduler of their own, which gets the threads that this one leaves. The low-priority pool is
 * saturated by design, and new jobs would starve the others there, so every fourth task goes to the
 * job that has waited longest. Thread-safe.
 */
public final class MorselScheduler {
  /** A thread returns to the pool after this many tasks, so that the pool's other users can run. */
  private static final int TASKS_PER_TIME_SLICE = 8;

  /**
   * Threads wake each other in a tree of this degree, so the submitter pays for one wake-up, and a
   * short stage ends before most threads have been woken.
   */
  private static final int WAKE_UP_DEGREE = 2;

  private static final int ROUND_ROBIN_INTERVAL = 4;

  private final EventLoop loop;
  private final WorkerPool pool;
  private final int maxThreadCount;
  private final List<Stage> stages = new ArrayList<>();

  /** The scheduler whose threads this one yields to, if it is a bulk scheduler. */
  private final @Nullable MorselScheduler normalScheduler;

  /** Runs this scheduler's bulk jobs. Only the query pool has a separate one. */
  final MorselScheduler bulkScheduler;

  /** Written under this object's lock. */
  private volatile int threadCount;

  private long startedTaskCount;

  /** The threads that have been woken and have not yet asked for a task. */
  private int startingThreadCount;

  /** Creates a scheduler for up to {@code maxThreadCount} threads of {@code pool}. */
  public MorselScheduler(EventLoop loop, WorkerPool pool, int maxThreadCount) {
    this(loop, pool, maxThreadCount, null);
  }

  private MorselScheduler(
      EventLoop loop,
      WorkerPool pool,
      int maxThreadCount,
      @Nullable MorselScheduler normalScheduler) {
    this.normalScheduler = normalScheduler;
    bulkScheduler =
        pool == WorkerPool.QUERY
            ? new MorselScheduler(loop, WorkerPool.BULK_QUERY, maxThreadCount, this)
            : this;
    this.loop = loop;
    this.pool = pool;
    this.maxThreadCount = maxThreadCount;
  }

  Priority getPriority() {
    return pool == WorkerPool.QUERY ? Priority.NORMAL : Priority.LOW;
  }

  public Job createJob(Cancellation cancellation) {
    return createJob(cancellation, Priority.NORMAL, this);
  }

  /**
   * Creates a job that runs on {@code lowPriorityScheduler} while {@code control} gives it the low
   * priority.
   */
  public Job createJob(
      Cancellation cancellation, JobControl control, MorselScheduler lowPriorityScheduler) {
    return new Job(this, lowPriorityScheduler, control, cancellation);
  }

  void submitStage(Stage stage) {
    int newThreadCount;
    synchronized (this) {
      stages.add(stage);
      stage.isSuspended = false;
      stage.rank = stage.job.getControl().getRank();
      stage.waitStartCount = startedTaskCount;
      newThreadCount = stage.job.continuingScheduler == this ? 0 : reserveThreads(1);
      stage.job.continuingScheduler = null;
    }
    startThreads(newThreadCount);
  }

  /**
   * Counts up to {@code maxCount} further threads for tasks that have none, and returns their
   * number.
   */
  private synchronized int reserveThreads(int maxCount) {
    int freeCount = Math.min(maxCount, getThreadLimit() - threadCount);
    if (freeCount <= 0) {
      return 0;
    }
    int requiredCount = -startingThreadCount;
    for (Stage stage : stages) {
      requiredCount += stage.getStartableTaskCount();
    }
    int count = Math.clamp(requiredCount, 0, freeCount);
    threadCount = threadCount + count;
    startingThreadCount += count;
    return count;
  }

  private void startThreads(int count) {
    for (int index = 0; index < count; index++) {
      startTimeSlice();
    }
  }

  private void startTimeSlice() {
    loop.startTask(pool, this::runTimeSlice);
  }

  private void runTimeSlice() {
    synchronized (this) {
      startingThreadCount--;
    }
    for (int taskCount = 0; taskCount < TASKS_PER_TIME_SLICE || !tryYield(); taskCount++) {
      Stage.Assignment assignment = takeAssignmentOrExit();
      if (assignment == null) {
        return;
      }
      startThreads(reserveThreads(WAKE_UP_DEGREE));
      runAssignment(assignment);
    }
    startTimeSlice();
  }

  /** Ends the time slice, unless the pool has no other users, or idle threads for them. */
  private synchronized boolean tryYield() {
    if (pool == WorkerPool.BULK_QUERY
        || (pool == WorkerPool.QUERY && threadCount < maxThreadCount)) {
      return false;
    }
    startingThreadCount++;
    return true;
  }

  private synchronized Stage.@Nullable Assignment takeAssignmentOrExit() {
    Stage selected = threadCount > getThreadLimit() ? null : selectStage();
    if (selected == null) {
      threadCount = threadCount - 1;
      return null;
    }
    selected.waitStartCount = ++startedTaskCount;

    return selected.startTask();
  }

  private @Nullable Stage selectStage() {
    boolean isRoundRobinTurn =
        pool == WorkerPool.LOW_PRIORITY_QUERY && startedTaskCount % ROUND_ROBIN_INTERVAL == 0;
    Stage selected = null;
    for (Stage stage : stages) {
      if (stage.getStartableTaskCount() == 0) {
        continue;
      }
      if (stage.job.cancellation.isCancelled()) {
        return stage;
      }
      if (selected == null
          || (isRoundRobinTurn
              ? stage.waitStartCount < selected.waitStartCount
              : stage.precedesStage(selected))) {
        selected = stage;
      }
    }
    return selected;
  }

  private int getThreadLimit() {
    return normalScheduler == null
        ? maxThreadCount
        : getBulkThreadLimit(maxThreadCount, normalScheduler.threadCount);
  }

  /**
   * Returns how many of {@code threadCount} threads may run {@link Priority#BULK} tasks. They
   * always leave cores for the event loop, the network and ingest.
   */
  public static int getBulkThreadLimit(int threadCount, int normalThreadCount) {
    return Math.max(
        Math.ceilDiv(threadCount, 8), threadCount - Math.max(normalThreadCount, threadCount / 8));
  }

  private void runAssignment(Stage.Assignment assignment) {
    Stage stage = assignment.stage();
    Throwable failure = null;
    if (stage.submitsSuccessor) {
      stage.job.continuingScheduler = this;
    }
    try {
      if (stage.job.cancellation.isCancelled()) {
        throw new CancellationException("The query was cancelled");
      }
      stage
          .job
          .getControl()
          .runTask(() -> stage.task.runTask(assignment.workerIndex(), assignment.taskIndex()));
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError | LinkageError e) {
      failure = e;
    }
    if (stage.submitsSuccessor) {
      stage.job.continuingScheduler = null;
    }
    MorselScheduler nextScheduler = stage.job.selectScheduler();
    synchronized (this) {
      stage.rank = stage.job.getControl().getRank();
      stage.isSuspended = nextScheduler != this;
      if (!stage.finishTask(assignment.workerIndex(), failure)) {
        return;
      }
      stages.remove(stage);
    }
    if (stage.hasRemainingTasks()) {
      nextScheduler.submitStage(stage);
      return;
    }
    stage.job.continuingScheduler = this;
    stage.completeFuture();
    stage.job.continuingScheduler = null;
  }
}
