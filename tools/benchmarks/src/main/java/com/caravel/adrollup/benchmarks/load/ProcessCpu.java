package com.caravel.adrollup.benchmarks.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The CPU time that a Linux process has used, in user and kernel mode together.
 *
 * @param seconds includes the threads that have ended
 * @param threads the running threads by id
 */
public record ProcessCpu(double seconds, Map<String, ThreadCpu> threads) {
  private static final int USER_TIME_FIELD_INDEX = 12;
  private static final double TICKS_PER_SECOND = 100;

  /** One thread, whose name the kernel truncates to 15 characters. */
  public record ThreadCpu(String name, double seconds) {
    public boolean isCompiler() {
      return name.contains("CompilerThre");
    }
  }

  public static ProcessCpu read(long pid) throws IOException {
    Map<String, ThreadCpu> threads = new HashMap<>();
    try (Stream<Path> tasks = Files.list(Path.of("/proc/" + pid, "task"))) {
      for (Path task : tasks.toList()) {
        try {
          threads.put(task.getFileName().toString(), readTask(task));
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    }
    return new ProcessCpu(readTask(Path.of("/proc/" + pid)).seconds(), threads);
  }

  public double getCompilerSeconds() {
    return threads.values().stream()
        .filter(ThreadCpu::isCompiler)
        .mapToDouble(ThreadCpu::seconds)
        .sum();
  }

  private static ThreadCpu readTask(Path task) throws IOException {
    String status = Files.readString(task.resolve("stat"));
    int nameEnd = status.lastIndexOf(')');
    return new ThreadCpu(
        status.substring(status.indexOf('(') + 1, nameEnd),
        Stream.of(status.substring(nameEnd).split(" ", -1))
                .skip(USER_TIME_FIELD_INDEX)
                .limit(2)
                .mapToLong(Long::parseLong)
                .sum()
            / TICKS_PER_SECOND);
  }
}
