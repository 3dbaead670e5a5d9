package com.caravel.adrollup.transport;

/** A scheduled task. */
public interface Timer {
  /** Prevents the task from running, unless it has started. */
  void cancel();
}
