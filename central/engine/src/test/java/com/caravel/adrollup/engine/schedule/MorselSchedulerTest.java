package com.caravel.adrollup.engine.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.WorkerPool;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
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
