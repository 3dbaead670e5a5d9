package com.caravel.adrollup.benchmarks.store;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Measures the CPU time of a node's threads, by pool, between calls. */
public final class CpuMeter {
  private static final List<String> POOLS = List.of("loop", "fold", "background", "disk");

  private final Map<Long, Long> nanosByThread = new HashMap<>();
  private long startNanos = System.nanoTime();
  private long startCollectionMs;

  /** Starts the first interval. */
  public CpuMeter() {
    Thread.getAllStackTraces()
        .keySet()
        .forEach(
            thread ->
                nanosByThread.put(
                    thread.threadId(),
                    ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId())));
  }

  public void printCpuTime(String phase, long eventCount) {
    Map<String, Long> nanosByPool = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      long nanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      long addedNanos =
          nanos - Objects.requireNonNullElse(nanosByThread.put(thread.threadId(), nanos), 0L);
      POOLS.stream()
          .filter(thread.getName()::startsWith)
          .forEach(pool -> nanosByPool.merge(pool, addedNanos, Long::sum));
    }
    nanosByPool.replaceAll((_, nanos) -> nanos / eventCount);
    long collectionMs =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%s: CPU ns per event %s; %.1f s, %.2f million events/s; %d ms of garbage collection%n",
        phase, nanosByPool, seconds, eventCount / seconds / 1e6, collectionMs - startCollectionMs);
    startNanos = System.nanoTime();
    startCollectionMs = collectionMs;
  }
}
