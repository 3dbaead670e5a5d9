package com.caravel.adrollup.transport.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.transport.Timer;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ThreadEventLoopTest {
  @Test
  void onlyAnUnreadableMappingHaltsTheNode() {
    CompletableFuture<Throwable> haltCause = new CompletableFuture<>();
    try (ThreadEventLoop loop = new ThreadEventLoop(haltCause::complete)) {
      for (Error error :
          List.of(new StackOverflowError(), new UnsatisfiedLinkError(), new OutOfMemoryError())) {
        assertThatThrownBy(throwOnWorker(loop, error)::join).hasCause(error);
      }
      assertThat(haltCause).isNotDone();

      var _ = throwOnWorker(loop, new InternalError());
      assertThat(haltCause.join()).isInstanceOf(InternalError.class);
    }
  }

  @Test
  void tasksOnCallersRunOneAtATimeAndInEachCallersOrder() throws InterruptedException {
    int taskCount = 20_000;
    List<List<Integer>> indexesByCaller =
        Stream.<List<Integer>>generate(ArrayList::new).limit(4).toList();
    AtomicInteger runningCount = new AtomicInteger();
    CompletableFuture<Throwable> haltCause = new CompletableFuture<>();
    try (ThreadEventLoop loop = new ThreadEventLoop(haltCause::complete, true)) {
      List<Thread> callers = new ArrayList<>();
      for (List<Integer> indexes : indexesByCaller) {
        IntConsumer submitter =
            index -> {
              Executor executor = index % 3 == 0 ? loop : loop::dispatch;
              executor.execute(
                  () -> {
                    assertThat(runningCount.incrementAndGet()).isOne();
                    indexes.add(index);
                    runningCount.decrementAndGet();
                  });
            };
        callers.add(
            Thread.ofPlatform().start(() -> IntStream.range(0, taskCount).forEach(submitter)));
      }
      for (Thread caller : callers) {
        caller.join();
      }
      CompletableFuture.anyOf(haltCause, CompletableFuture.runAsync(() -> {}, loop)).join();

      assertThat(haltCause).isNotDone();
      assertThat(indexesByCaller).containsOnly(IntStream.range(0, taskCount).boxed().toList());
    }
  }

  @Test
  void aTimerCanBeCancelledAfterItHasExpired() {
    try (ThreadEventLoop loop = new ThreadEventLoop(_ -> {}, true)) {
      AtomicInteger runCount = new AtomicInteger();
      CompletableFuture<Boolean> laterTimer = new CompletableFuture<>();
      loop.dispatch(
          () -> {
            Timer timer = loop.schedule(1, runCount::incrementAndGet);
            loop.schedule(2, () -> laterTimer.complete(true));
            new CompletableFuture<>().completeOnTimeout(true, 100, TimeUnit.MILLISECONDS).join();
            timer.cancel();
          });
      laterTimer.join();
      assertThat(runCount).hasValue(0);
    }
  }

  private static CompletableFuture<Object> throwOnWorker(ThreadEventLoop loop, Error error) {
    return loop.offload(
            WorkerPool.FOLD,
            () -> {
              throw error;
            })
        .orTimeout(30, TimeUnit.SECONDS);
  }
}
