package com.caravel.adrollup.engine.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.ForwardingLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.WorkerPool;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MorselSchedulerTest {
  private final Simulation simulation = new Simulation(1);
  private final MorselScheduler scheduler =
      new MorselScheduler(simulation.getMachine("central-1").start().loop(), WorkerPool.QUERY, 2);

  @Test
  void newJobOvertakesRunningJobs() {
    AtomicInteger largeTaskCount = new AtomicInteger();
    List<CompletableFuture<@Nullable Void>> largeStages = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      largeStages.add(
          scheduler
              .createJob(new Cancellation())
              .runStage(1000, 8, (_, _) -> largeTaskCount.incrementAndGet()));
    }
    simulation.runUntil(() -> largeTaskCount.get() >= 100, 60_000);
    int countAtSubmission = largeTaskCount.get();

    int countAtStart =
        simulation.await(scheduler.createJob(new Cancellation()).runTask(largeTaskCount::get));

    assertThat(countAtStart).isEqualTo(countAtSubmission).isLessThan(4000);
    largeStages.forEach(simulation::await);
    assertThat(largeTaskCount).hasValue(4000);
  }

  @Test
  void nestedComposedTasksStayOnOneThread() {
    AtomicInteger startCount = new AtomicInteger();
    EventLoop loop =
        new ForwardingLoop(simulation.getMachine("central-2").start().loop()) {
          @Override
          public void startTask(WorkerPool pool, Runnable task) {
            startCount.incrementAndGet();
            delegate.startTask(pool, task);
          }
        };
    Job job = new MorselScheduler(loop, WorkerPool.QUERY, 8).createJob(new Cancellation());

    int result =
        simulation.await(job.composeTask(() -> job.composeTask(() -> job.runTask(() -> 7))));

    assertThat(result).isEqualTo(7);
    assertThat(startCount).hasValue(1);
  }

  @Test
  void jobOfTheLowestRankRunsFirstEvenIfItHasRunMoreTasks() {
    List<Long> ranks = new ArrayList<>();

    List.of(30L, 10L, 20L).stream()
        .map(
            rank ->
                createJob(scheduler, Priority.NORMAL, rank)
                    .runStage(20, 2, (_, _) -> ranks.add(rank)))
        .toList()
        .forEach(simulation::await);

    assertThat(ranks).hasSize(60).isSorted();
  }

  @Test
  void bulkJobKeepsAnEighthOfTheThreadsBesideANormalJob() throws InterruptedException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      // These pools have enough threads on any machine.
      EventLoop loop =
          new ForwardingLoop(simulation.getMachine("central-2").start().loop()) {
            @Override
            public <T> CompletableFuture<T> offload(WorkerPool pool, Callable<T> task) {
              CompletableFuture<T> result = new CompletableFuture<>();
              threads.execute(() -> Futures.callDeferred(task, result).run());
              return result;
            }
          };
      MorselScheduler threadScheduler = new MorselScheduler(loop, WorkerPool.QUERY, 8);
      Semaphore bulkStarts = new Semaphore(0);
      Semaphore bulkEnds = new Semaphore(0);
      Semaphore normalStarts = new Semaphore(0);
      Semaphore normalEnds = new Semaphore(0);
      try {
        var _ =
            runBlockingTasks(createJob(threadScheduler, Priority.BULK, 1), bulkStarts, bulkEnds);
        assertThat(bulkStarts.tryAcquire(7, 60, TimeUnit.SECONDS)).isTrue();

        var _ =
            runBlockingTasks(
                createJob(threadScheduler, Priority.NORMAL, 2), normalStarts, normalEnds);
        assertThat(normalStarts.tryAcquire(8, 60, TimeUnit.SECONDS)).isTrue();
        bulkEnds.release(7);
        assertThat(bulkStarts.tryAcquire(60, TimeUnit.SECONDS)).isTrue();
        assertThat(bulkStarts.availablePermits()).isZero();
      } finally {
        bulkEnds.release(100);
        normalEnds.release(100);
      }
    }
  }

  private static CompletableFuture<?> runBlockingTasks(Job job, Semaphore starts, Semaphore ends) {
    return job.runStage(
        100,
        8,
        (_, _) -> {
          starts.release();
          ends.acquireUninterruptibly();
        });
  }

  private static Job createJob(MorselScheduler target, Priority priority, long rank) {
    JobControl control =
        new JobControl() {
          @Override
          public Priority getPriority() {
            return priority;
          }

          @Override
          public long getRank() {
            return rank;
          }
        };
    return target.createJob(new Cancellation(), control, target);
  }

  @Test
  void newJobsDoNotStarveALowPriorityJob() {
    MorselScheduler lowPriorityScheduler =
        new MorselScheduler(
            simulation.getMachine("central-2").start().loop(), WorkerPool.LOW_PRIORITY_QUERY, 1);
    AtomicInteger newJobCount = new AtomicInteger();
    CompletableFuture<Integer> newJobCountAtEnd =
        lowPriorityScheduler
            .createJob(new Cancellation())
            .runStage(10, 1, (_, _) -> {})
            .thenApply(_ -> newJobCount.get());
    CompletableFuture<Integer> newJobs = CompletableFuture.completedFuture(0);
    for (int index = 0; index < 100; index++) {
      newJobs =
          newJobs.thenCompose(
              _ ->
                  lowPriorityScheduler
                      .createJob(new Cancellation())
                      .runTask(newJobCount::incrementAndGet));
    }

    assertThat(simulation.await(newJobCountAtEnd)).isBetween(5, 30);
    assertThat(simulation.await(newJobs)).isEqualTo(100);
  }

  @Test
  void movedJobRunsEachTaskOnceAndEndsOnTheTargetPool() throws InterruptedException {
    try (ThreadEventLoop loop = new ThreadEventLoop(_ -> {})) {
      MorselScheduler source = new MorselScheduler(loop, WorkerPool.QUERY, 2);
      MorselScheduler target = new MorselScheduler(loop, WorkerPool.LOW_PRIORITY_QUERY, 2);
      for (int round = 0; round < 200; round++) {
        int movingTaskIndex = round / 2;
        boolean isDemoted = round % 2 == 1;
        AtomicReference<Priority> priority = new AtomicReference<>(Priority.NORMAL);
        Queue<Integer> taskIndexes = new ConcurrentLinkedQueue<>();
        Job job =
            source.createJob(
                new Cancellation(), () -> Objects.requireNonNull(priority.get()), target);
        CompletableFuture<String> lastThreadName =
            job.runStage(
                    100,
                    4,
                    (_, taskIndex) -> {
                      taskIndexes.add(taskIndex);
                      if (isDemoted && taskIndex == movingTaskIndex) {
                        priority.set(Priority.LOW);
                      }
                    })
                .thenCompose(_ -> job.runTask(() -> Thread.currentThread().getName()));

        assertThat(Futures.await(lastThreadName))
            .startsWith(isDemoted ? "low_priority_query-" : "query-");
        assertThat(taskIndexes).hasSize(100).doesNotHaveDuplicates();
      }
    }
  }

  @Test
  void cancellationStopsRemainingTasks() {
    Cancellation cancellation = new Cancellation();
    AtomicInteger taskCount = new AtomicInteger();
    CompletableFuture<?> stage =
        scheduler
            .createJob(cancellation)
            .runStage(
                1000,
                4,
                (_, _) -> {
                  if (taskCount.incrementAndGet() == 10) {
                    cancellation.cancel();
                  }
                });

    simulation.runUntil(stage::isDone, 60_000);

    assertThat(stage).isCancelled();
    assertThat(taskCount).hasValue(10);
  }

  @Test
  void failedStageCompletesOnlyAfterItsRunningTasks() throws InterruptedException {
    try (ThreadEventLoop loop = new ThreadEventLoop(_ -> {})) {
      MorselScheduler threadScheduler =
          new MorselScheduler(loop, WorkerPool.QUERY, loop.getParallelism(WorkerPool.QUERY));
      for (int round = 0; round < 200; round++) {
        Set<Integer> busyWorkers = ConcurrentHashMap.newKeySet();
        CompletableFuture<String> outcome =
            threadScheduler
                .createJob(new Cancellation())
                .runStage(
                    100,
                    4,
                    (workerIndex, taskIndex) -> {
                      if (!busyWorkers.add(workerIndex)) {
                        throw new IllegalStateException("shared workerIndex");
                      }
                      Thread.onSpinWait();
                      busyWorkers.remove(workerIndex);
                      if (taskIndex == 60) {
                        throw new IllegalStateException("injected");
                      }
                    })
                .handle((_, failure) -> failure.getMessage() + busyWorkers);

        assertThat(Futures.await(outcome)).isEqualTo("injected[]");
      }
    }
  }
}
