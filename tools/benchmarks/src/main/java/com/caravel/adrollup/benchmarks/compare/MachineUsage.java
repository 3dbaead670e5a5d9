package com.caravel.adrollup.benchmarks.compare;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Linux's counters for the whole machine at one time.
 *
 * @param stolenSeconds the time for which virtual CPUs waited for their host
 * @param processSeconds the CPU time of this process
 * @param collectorMs the garbage collection time of this process
 */
record MachineUsage(
    double timeSeconds,
    double userSeconds,
    double systemSeconds,
    double stolenSeconds,
    double processSeconds,
    long collectorMs,
    long readBytes) {
  private static final double TICKS_PER_SECOND = 100;

  static MachineUsage read() throws IOException {
    // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
    long[] ticks = readCounters("/proc/stat", "cpu", 8);
    return new MachineUsage(
        System.nanoTime() / 1e9,
        (ticks[0] + ticks[1]) / TICKS_PER_SECOND,
        (ticks[2] + ticks[5] + ticks[6]) / TICKS_PER_SECOND,
        ticks[7] / TICKS_PER_SECOND,
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3,
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum(),
        readCounters("/proc/vmstat", "pgpgin", 1)[0] << 10);
  }

  /** Returns the memory that is free or holds reclaimable page cache. */
  static long readAvailableBytes() throws IOException {
    return readCounters("/proc/meminfo", "MemAvailable:", 1)[0] << 10;
  }

  String describeSince(MachineUsage start) {
    double seconds = timeSeconds - start.timeSeconds;
    return "%.0f s; cores: %.1f user, %.1f system, %.2f stolen, %.1f this process; GC %d ms; %.1f GB read"
        .formatted(
            seconds,
            (userSeconds - start.userSeconds) / seconds,
            (systemSeconds - start.systemSeconds) / seconds,
            (stolenSeconds - start.stolenSeconds) / seconds,
            (processSeconds - start.processSeconds) / seconds,
            collectorMs - start.collectorMs,
            (readBytes - start.readBytes) / 1e9);
  }

  private static long[] readCounters(String file, String name, int count) throws IOException {
    return Files.readAllLines(Path.of(file)).stream()
        .filter(line -> line.startsWith(name + " "))
        .flatMap(line -> Stream.of(line.split(" +", -1)))
        .skip(1)
        .limit(count)
        .mapToLong(Long::parseLong)
        .toArray();
  }
}
