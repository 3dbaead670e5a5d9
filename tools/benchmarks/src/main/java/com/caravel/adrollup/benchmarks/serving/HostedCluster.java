package com.caravel.adrollup.benchmarks.serving;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose nodes are divided among several {@link HostProcess}es. A JVM unmaps one file at a
 * time, and visits all of its threads for each, so one JVM for all nodes would stall.
 */
final class HostedCluster implements AutoCloseable {
  private final List<HostProcess> processes = new ArrayList<>();

  /** {@code arguments} are those of {@link HostedNodes}, from the directory on. */
  HostedCluster(
      @Nullable Path release,
      int processCount,
      List<String> jvmOptions,
      List<String> arguments,
      Path logFile)
      throws IOException {
    try {
      for (int index = 0; index < processCount; index++) {
        Stream<String> position = Stream.of(index, processCount).map(Object::toString);
        processes.add(
            new HostProcess(
                release,
                jvmOptions,
                Stream.concat(position, arguments.stream()).toList(),
                logFile));
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Returns the sum of the processes' counters. */
  HostProcess.Usage readUsage() throws IOException {
    HostProcess.Usage total = processes.getFirst().readUsage();
    for (HostProcess process : processes.subList(1, processes.size())) {
      total = total.add(process.readUsage());
    }
    return total;
  }

  /** Limits the page cache of all nodes' files to {@code limitBytes}. Call it at most once. */
  void limitPageCache(long limitBytes) throws IOException {
    for (HostProcess process : processes) {
      process.limitPageCache(limitBytes / processes.size());
    }
  }

  @Override
  public void close() throws IOException {
    for (HostProcess process : processes) {
      process.close();
    }
  }
}
