package com.caravel.adrollup.benchmarks.serving;

import com.caravel.adrollup.transport.system.JvmCommands;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A process of {@link HostedNodes}, and Linux's counters of it. */
final class HostProcess implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MS = 2_000;
  private static final List<String> REPORT_THREADS =
      List.of("query", "bulk_query", "low_priority_qu");
  private static final List<String> TABLE_THREADS =
      List.of("table_build", "table_backlog", "table_export");

  /** The counters at one time, or their differences. Thread names lack their numbers. */
  record Usage(double seconds, Map<String, Double> cpuSecondsByThread, double readBytes) {
    Usage subtract(Usage start) {
      Map<String, Double> differences = new TreeMap<>(cpuSecondsByThread);
      differences.replaceAll(
          (name, value) -> value - start.cpuSecondsByThread.getOrDefault(name, 0.0));
      return new Usage(seconds - start.seconds, differences, readBytes - start.readBytes);
    }

    /** Returns the usage of two processes over the same time. */
    Usage add(Usage other) {
      Map<String, Double> sums = new TreeMap<>(cpuSecondsByThread);
      other.cpuSecondsByThread.forEach((name, value) -> sums.merge(name, value, Double::sum));
      return new Usage(seconds, sums, readBytes + other.readBytes);
    }

    /**
     * Leaves out the compilers, whose work ends in a long-running process, and the benchmark's own
     * thread.
     */
    double sumCpuSeconds() {
      return sumThreads(
          name -> !name.contains("Compiler") && !name.equals(PageCacheLimiter.THREAD_NAME));
    }

    double sumReportSeconds() {
      return sumThreads(REPORT_THREADS::contains);
    }

    double sumTableSeconds() {
      return sumThreads(TABLE_THREADS::contains);
    }

    private double sumThreads(Predicate<String> isSelected) {
      return cpuSecondsByThread.entrySet().stream()
          .filter(entry -> isSelected.test(entry.getKey()))
          .mapToDouble(Map.Entry::getValue)
          .sum();
    }
  }

  private final Process process;
  private final Path counters;
  private final Map<String, Long> cpuNanosByThreadId = new HashMap<>();
  private final Map<String, Double> cpuSecondsByThread = new TreeMap<>();

  /** Workers end when they are idle, and their counters with them. */
  private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();

  /** Returns once the nodes listen. They are those of {@code release}, or else of this build. */
  HostProcess(@Nullable Path release, List<String> jvmOptions, List<String> arguments, Path logFile)
      throws IOException {
    String classPath = System.getProperty("java.class.path");
    if (release != null) {
      classPath =
          release.resolve("lib/*")
              + File.pathSeparator
              + HostedNodes.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    }
    List<String> command = new ArrayList<>(List.of(JvmCommands.EXECUTABLE));
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", classPath, HostedNodes.class.getName()));
    command.addAll(arguments);
    process =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    counters = Path.of("/proc", Long.toString(process.pid()));
    BufferedReader output = process.inputReader();
    for (String line = "-"; !line.isEmpty(); ) {
      line = output.readLine();
      if (line == null) {
        throw new IOException("The nodes did not start; see " + logFile);
      }
    }
    Thread.ofPlatform().daemon().start(() -> output.lines().forEach(System.err::println));
    var _ =
        sampler.scheduleWithFixedDelay(
            this::sampleThreads, 0, SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  synchronized Usage readUsage() throws IOException {
    sampleThreads();
    return new Usage(
        System.nanoTime() / 1e9,
        Map.copyOf(cpuSecondsByThread),
        (double) PageCacheLimiter.readDiskBytes(counters));
  }

  /** Starts a {@link PageCacheLimiter} in the process. Call it at most once. */
  void limitPageCache(long limitBytes) throws IOException {
    process.outputWriter().write(limitBytes + "\n");
    process.outputWriter().flush();
  }

  @Override
  public void close() throws IOException {
    sampler.shutdownNow();
    process.getOutputStream().close();
    process.onExit().join();
  }

  private synchronized void sampleThreads() {
    for (File thread :
        Objects.requireNonNullElse(counters.resolve("task").toFile().listFiles(), new File[0])) {
      try {
        String statistics = Files.readString(thread.toPath().resolve("schedstat"));
        long nanos = Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
        long previousNanos =
            Objects.requireNonNullElse(cpuNanosByThreadId.put(thread.getName(), nanos), 0L);
        if (nanos != previousNanos) {
          String name =
              Files.readString(thread.toPath().resolve("comm"))
                  .strip()
                  .replaceAll("[-#][-0-9]*$", "");
          cpuSecondsByThread.merge(name, (nanos - previousNanos) / 1e9, Double::sum);
        }
      } catch (IOException _) {
        // The thread has ended.
      }
    }
  }
}
