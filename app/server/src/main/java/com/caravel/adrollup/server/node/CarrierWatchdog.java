package com.caravel.adrollup.server.node;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Adds carrier threads while no virtual thread can run. A virtual thread that loads a class pins
 * its carrier. If all carriers wait that way for a monitor whose next owner is an unmounted virtual
 * thread, the process would hang forever (journal/bugs/pinned-carriers.md).
 */
public final class CarrierWatchdog implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_ADDED_CARRIERS = 64;

  private final Thread thread;

  /** Starts to watch the JVM's scheduler. */
  public CarrierWatchdog() {
    thread =
        Thread.ofPlatform().daemon().name("carrier-watchdog").start(CarrierWatchdog::runProbes);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** Logs nothing, because a deadlock may include the class loader. */
  private static void runProbes() {
    VirtualThreadSchedulerMXBean scheduler =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int parallelism = scheduler.getParallelism();
    try {
      while (true) {
        Thread probe = Thread.startVirtualThread(() -> {});
        int addedCount = 0;
        while (!probe.join(PROBE_INTERVAL)) {
          addedCount = Math.min(addedCount + 1, MAX_ADDED_CARRIERS);
          scheduler.setParallelism(parallelism + addedCount);
          // The scheduler starts a carrier only when it gets a task.
          Thread.startVirtualThread(() -> {});
        }
        Thread.sleep(PROBE_INTERVAL);
        scheduler.setParallelism(parallelism);
      }
    } catch (InterruptedException _) {
      scheduler.setParallelism(parallelism);
    }
  }
}
