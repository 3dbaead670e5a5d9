package com.caravel.adrollup.backup;

import com.caravel.adrollup.simulation.MemoryStorage;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A storage that runs its clients' tasks one request at a time, in an order that a seed decides. A
 * task can pause for long between two requests, or crash there.
 */
final class InterleavedStorage implements ObjectStorage {
  private static final int CRASH_ODDS = 80;

  interface Action {
    void run() throws IOException, InterruptedException;
  }

  private static final class Task {
    final Semaphore permit = new Semaphore(0);
    long resumeTime;
  }

  private final MemoryStorage contents;
  private final SplittableRandom random;
  private final Consumer<String> removalListener;
  private final Map<String, Task> tasksByName = new LinkedHashMap<>();
  private final Semaphore schedulerPermit = new Semaphore(0);
  private final List<Throwable> failures = new ArrayList<>();
  private @Nullable Task runningTask;
  private long time;

  /** removalListener gets each key just before its object is deleted or changed. */
  InterleavedStorage(
      MemoryStorage contents, SplittableRandom random, Consumer<String> removalListener) {
    this.contents = contents;
    this.random = random;
    this.removalListener = removalListener;
  }

  /** Adds a task, unless one of that name is unfinished. */
  void startTask(String name, Action action) {
    Task task = new Task();
    if (tasksByName.putIfAbsent(name, task) != null) {
      return;
    }
    Thread.startVirtualThread(
        () -> {
          task.permit.acquireUninterruptibly();
          try {
            action.run();
          } catch (IOException _) {
            // The task has crashed, or a guard has refused it.
          } catch (InterruptedException | RuntimeException | AssertionError e) {
            failures.add(new AssertionError("task=" + name, e));
          } finally {
            tasksByName.remove(name);
            schedulerPermit.release();
          }
        });
  }

  /** Advances time by one, and returns whether any task is unfinished. */
  boolean runStep() {
    time++;
    for (Task task : List.copyOf(tasksByName.values())) {
      if (task.resumeTime <= time) {
        runningTask = task;
        task.permit.release();
        schedulerPermit.acquireUninterruptibly();
        runningTask = null;
      }
    }
    if (!failures.isEmpty()) {
      throw new AssertionError(failures.getFirst());
    }
    return !tasksByName.isEmpty();
  }

  @Override
  public void putObject(String key, byte[] bytes) throws IOException {
    injectFault();
    if (!Arrays.equals(contents.getObjects().getOrDefault(key, bytes), bytes)) {
      removalListener.accept(key);
    }
    contents.putObject(key, bytes);
  }

  @Override
  public byte[] getObject(String key) throws IOException {
    injectFault();
    return contents.getObject(key);
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    injectFault();
    return contents.getRange(key, offset, length);
  }

  @Override
  public List<ListedObject> listObjects(String directory) throws IOException {
    injectFault();
    return contents.listObjects(directory);
  }

  @Override
  public void deleteObject(String key) throws IOException {
    injectFault();
    removalListener.accept(key);
    contents.deleteObject(key);
  }

  /** Requests from outside a task, and the reads of a task's transfer threads, have no faults. */
  private void injectFault() throws IOException {
    Task task = Thread.currentThread().isVirtual() ? runningTask : null;
    if (task != null && random.nextInt(5) == 0) {
      task.resumeTime = time + random.nextInt(random.nextInt(8) == 0 ? 200 : 3);
      schedulerPermit.release();
      task.permit.acquireUninterruptibly();
    }
    if (task != null && random.nextInt(CRASH_ODDS) == 0) {
      throw new IOException("Injected crash");
    }
  }
}
