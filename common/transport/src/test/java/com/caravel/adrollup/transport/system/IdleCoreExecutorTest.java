package com.caravel.adrollup.transport.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdleCoreExecutorTest {
  @Test
  void addsNoThreadWhileTasksWait() {
    List<Runnable> startedThreads = new ArrayList<>();
    List<Integer> finishedTasks = new ArrayList<>();
    IdleCoreExecutor executor = new IdleCoreExecutor(startedThreads::add, 16);
    IntStream.range(0, 8)
        .forEach(
            index ->
                executor.execute(
                    () -> {
                      LockSupport.parkNanos(20_000_000);
                      finishedTasks.add(index);
                    }));

    startedThreads.getFirst().run();

    assertThat(startedThreads).hasSize(1);
    assertThat(finishedTasks).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
  }

  @Test
  void addsThreadsWhileTasksHaveACore() {
    List<Runnable> startedThreads = new ArrayList<>();
    IdleCoreExecutor executor = new IdleCoreExecutor(startedThreads::add, 16);
    IntStream.range(0, 10_000).forEach(_ -> executor.execute(Thread::onSpinWait));

    startedThreads.getFirst().run();

    assertThat(startedThreads).hasSizeBetween(2, 16);
  }
}
