package com.caravel.adrollup.simulation;

import com.caravel.adrollup.transport.Timer;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The simulated time line. Tasks run in order of time, then of submission. */
public final class Scheduler {
  private static final class Task implements Timer, Comparable<Task> {
    private final long timeMs;
    private final long sequence;
    private @Nullable Runnable action;

    Task(long timeMs, long sequence, Runnable action) {
      this.timeMs = timeMs;
      this.sequence = sequence;
      this.action = action;
    }

    @Override
    public void cancel() {
      action = null;
    }

    @Override
    public int compareTo(Task other) {
      return timeMs != other.timeMs
          ? Long.compare(timeMs, other.timeMs)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long timeMs;
  private long nextSequence;

  Scheduler(long startTimeMs) {
    timeMs = startTimeMs;
  }

  /** Returns the true time, in epoch milliseconds. */
  public long getTimeMs() {
    return timeMs;
  }

  /** Returns the number of tasks ever scheduled, which is equal in two runs of one seed. */
  public long getTaskCount() {
    return nextSequence;
  }

  public Timer schedule(long delayMs, Runnable action) {
    Task task =
        new Task(timeMs + Math.clamp(delayMs, 0, Long.MAX_VALUE - timeMs), nextSequence++, action);
    tasks.add(task);
    return task;
  }

  void skipTime(long durationMs) {
    timeMs += durationMs;
  }

  /** Runs the next task due by deadlineMs, or else advances to deadlineMs and returns false. */
  boolean runNextTask(long deadlineMs) {
    while (!tasks.isEmpty() && tasks.element().timeMs <= deadlineMs) {
      Task task = tasks.remove();
      if (task.action != null) {
        timeMs = Math.max(timeMs, task.timeMs);
        task.action.run();
        return true;
      }
    }
    timeMs = Math.max(timeMs, deadlineMs);
    return false;
  }
}
