package com.caravel.adrollup.benchmarks.fullsize.machine;

import com.caravel.adrollup.benchmarks.fullsize.plan.Fault;
import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.benchmarks.fullsize.result.Entry;
import com.caravel.adrollup.benchmarks.fullsize.result.ResultWriter;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;

/** Applies process faults to the machine's node. */
record FaultRunner(NodeProcess node, ResultWriter results) {
  /** Waits for the fault's start, and returns after its end. */
  void applyFault(Schedule.TimedFault timed) throws IOException, InterruptedException {
    Schedule.sleepUntil(timed.startMs());
    long startMs = System.currentTimeMillis();
    Fault.Kind kind = timed.fault().kind();
    double factor = 0;
    switch (kind) {
      case SLOW -> factor = slowNode(timed);
      case PAUSE -> {
        node.setPaused(true);
        Schedule.sleepUntil(timed.endMs());
        node.setPaused(false);
      }
      case KILL, RESTART, WIPE -> {
        node.stop(kind != Fault.Kind.RESTART);
        if (kind == Fault.Kind.WIPE) {
          node.deleteData();
        }
        Schedule.sleepUntil(timed.endMs());
        node.start();
      }
      case LOSS, CUT -> throw new IllegalArgumentException("kind=" + kind + " is a network fault");
    }
    results.writeEntry(
        new Entry.AppliedFault(
            timed.phaseIndex(), kind, startMs, System.currentTimeMillis(), factor));
  }

  /** Returns the achieved factor. Each stop compensates for the timer errors before it. */
  private double slowNode(Schedule.TimedFault timed) {
    long startNanos = System.nanoTime();
    long runningNanos = 0;
    while (System.currentTimeMillis() < timed.endMs()) {
      long sliceStartNanos = System.nanoTime();
      LockSupport.parkNanos((long) (timed.fault().sliceMs() * 1e6));
      node.setPaused(true);
      long nowNanos = System.nanoTime();
      runningNanos += nowNanos - sliceStartNanos;
      LockSupport.parkNanos(
          Math.min(
              startNanos + (long) (runningNanos * timed.fault().factor()) - nowNanos,
              (timed.endMs() - System.currentTimeMillis()) * 1_000_000));
      node.setPaused(false);
    }
    return (double) (System.nanoTime() - startNanos) / Math.max(1, runningNanos);
  }
}
