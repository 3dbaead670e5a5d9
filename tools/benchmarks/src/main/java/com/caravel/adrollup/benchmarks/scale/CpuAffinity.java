package com.caravel.adrollup.benchmarks.scale;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads and sets the CPUs of processes and threads. It needs Linux and {@code taskset}. */
public final class CpuAffinity {
  private static final String CPU_LIST_FIELD = "Cpus_allowed_list:";
  private static final int MAX_ATTEMPTS = 5;

  private CpuAffinity() {}

  /** Returns the CPUs on which this process may run. */
  public static List<Integer> readAllowedCpus() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(CPU_LIST_FIELD))
        .flatMap(line -> Stream.of(line.substring(CPU_LIST_FIELD.length()).strip().split(",", -1)))
        .map(range -> Stream.of(range.split("-", -1)).map(Integer::valueOf).toList())
        .flatMap(bounds -> IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).boxed())
        .toList();
  }

  public static void pinProcess(long pid, List<Integer> cpus)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        runTaskset("-apc", cpus, Long.toString(pid));
        return;
      } catch (IOException e) {
        // taskset fails if a thread ends while it runs.
        if (attempt == MAX_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  static void pinThread(String threadId, List<Integer> cpus)
      throws IOException, InterruptedException {
    runTaskset("-pc", cpus, threadId);
  }

  /** Waits for the process of builder, and throws with its output if it fails. */
  public static void runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("%s failed: %s".formatted(builder.command().getFirst(), output));
    }
  }

  private static void runTaskset(String options, List<Integer> cpus, String id)
      throws IOException, InterruptedException {
    String cpuList = cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    runProcess(new ProcessBuilder("taskset", options, cpuList, id));
  }
}
