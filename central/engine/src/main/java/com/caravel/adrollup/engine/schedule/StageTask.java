package com.caravel.adrollup.engine.schedule;

/** The body of a parallel stage. One call should take about a millisecond. */
@FunctionalInterface
public interface StageTask {
  /**
   * Runs task {@code taskIndex}.
   *
   * @param workerIndex below the stage's parallelism. Calls with the same value never overlap and
   *     are ordered by happens-before, so it can index unsynchronized state.
   */
  void runTask(int workerIndex, int taskIndex);
}
