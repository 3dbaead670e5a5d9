package com.caravel.adrollup.benchmarks.sitelog;

import com.caravel.adrollup.benchmarks.scale.InMemoryNetwork;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.system.LocalDisk;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * Measures one site group on real threads and files, in one process with an in-memory network.
 * Argument: a directory with a few gigabytes free, on the file system to measure.
 */
public final class SiteLogBenchmark {
  private static final int BATCH_BYTES = 50_000;
  private static final int BATCH_COUNT = 1_600;

  private final InMemoryNetwork network = new InMemoryNetwork(1, Settings.DEFAULTS);
  private final ByteBuffer batch = ByteBuffer.allocate(BATCH_BYTES);

  private SiteLogBenchmark() {
    new SplittableRandom(1).nextBytes(batch.array());
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "site-log");
    System.out.println("Writing to " + directory);
    new SiteLogBenchmark().runCases(directory);
  }

  private void runCases(Path directory) throws IOException {
    List<SiteLog> logs = new ArrayList<>();
    List<String> nodeNames = network.getTopology().groups().getFirst().nodes();
    for (String nodeName : nodeNames) {
      logs.add(startNode(nodeName, directory.resolve(nodeName)));
    }
    Runnable append = () -> logs.getFirst().append(batch, 1).join();
    try (DiskFile file = new LocalDisk(directory).create("baseline")) {
      measureCase("one file, write and fsync", 1, () -> appendDurably(file));
    }
    measureCase("warm-up", 8, append);
    measureCase("log", 1, append);
    measureCase("log", 64, append);
    network.pauseNode(nodeNames.getLast());
    measureCase("log, one peer silent", 1, append);
    measureCase("log, one peer silent", 64, append);
  }

  private void appendDurably(DiskFile file) {
    try {
      file.append(batch.duplicate());
      file.sync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void measureCase(String name, int clientCount, Runnable operation) {
    long[] latenciesNanos = new long[BATCH_COUNT];
    long startNanos = System.nanoTime();
    try (ExecutorService clients = Executors.newFixedThreadPool(clientCount)) {
      IntStream.range(0, BATCH_COUNT)
          .mapToObj(
              index ->
                  CompletableFuture.runAsync(
                      () -> {
                        long operationStartNanos = System.nanoTime();
                        operation.run();
                        latenciesNanos[index] = System.nanoTime() - operationStartNanos;
                      },
                      clients))
          .toList()
          .forEach(CompletableFuture::join);
    }
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    Arrays.sort(latenciesNanos);
    System.out.printf(
        "%-26s clients=%-3d MB/s=%.0f p50_ms=%.2f p99_ms=%.2f max_ms=%.1f%n",
        name,
        clientCount,
        BATCH_BYTES / 1e6 * BATCH_COUNT / elapsedSeconds,
        latenciesNanos[BATCH_COUNT / 2] / 1e6,
        latenciesNanos[BATCH_COUNT * 99 / 100] / 1e6,
        latenciesNanos[BATCH_COUNT - 1] / 1e6);
  }

  private SiteLog startNode(String nodeName, Path directory) throws IOException {
    SiteLog log =
        new SiteLog(
            network.createEnvironment(
                nodeName, new ThreadEventLoop(InMemoryNetwork::exitWithFailure), directory));
    log.start().join();
    return log;
  }
}
