package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Message;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the tasks that coordinators start and poll, one after another. Event loop only. */
final class TaskQueue implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskQueue.class);
  private static final int MAX_TASK_COUNT = 16;

  interface Task {
    void run(TaskState state) throws IOException, InterruptedException;
  }

  private final ExecutorService executor;
  private final Map<Long, TaskState> statesById = new LinkedHashMap<>();
  private final EventLoop loop;

  TaskQueue(EventLoop loop) {
    this.loop = loop;
    executor = Executors.newSingleThreadExecutor(Reconciler.createThreadFactory(loop.getThreads()));
  }

  /** Returns the status of taskId. Queues task first if taskId is new. */
  CompletableFuture<Message<TaskStatus>> pollTask(long taskId, Task task) {
    TaskState state = statesById.get(taskId);
    if (state == null) {
      if (statesById.size() >= MAX_TASK_COUNT
          && !statesById.values().removeIf(other -> other.getStatus().finished())) {
        throw StatementGate.createError("a node has %d tasks waiting".formatted(MAX_TASK_COUNT));
      }
      state = startTask(task);
      statesById.put(taskId, state);
    }
    return CompletableFuture.completedFuture(Message.of(state.getStatus()));
  }

  /** Queues task, which no coordinator polls. Thread-safe. */
  CompletableFuture<TaskStatus> submitTask(Task task) {
    return CompletableFuture.supplyAsync(
        () -> {
          TaskState state = new TaskState();
          runTask(task, state);
          return state.getStatus();
        },
        executor);
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private TaskState startTask(Task task) {
    TaskState state = new TaskState();
    loop.haltOnFailure(CompletableFuture.runAsync(() -> runTask(task, state), executor));
    return state;
  }

  private static void runTask(Task task, TaskState state) {
    try {
      task.run(state);
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOGGER.warn("A reconciliation task failed", e);
      state.setError(String.valueOf(e.getMessage()));
    }
    state.markFinished();
  }
}
