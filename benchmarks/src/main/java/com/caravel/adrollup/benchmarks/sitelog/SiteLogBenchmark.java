package com.caravel.adrollup.benchmarks.sitelog;

import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Network;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Rpc;
import com.caravel.adrollup.transport.TopologyStore;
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
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Measures one site group on real threads and files, in one process with an in-memory network.
 * Argument: a directory with a few gigabytes free, on the file system to measure.
 */
public final class SiteLogBenchmark {
  private static final int BATCH_BYTES = 50_000;
  private static final int BATCH_COUNT = 1_600;
  private static final String PAUSED_NODE = "site-3";

  private final Topology topology =
      Topology.create(
          "benchmark",
          List.of("site"),
          1,
          Settings.DEFAULTS,
          (name, role) -> new NodeSpec(name, role, 1, "", ""));
  private final Map<String, Network.Receiver> receivers = new ConcurrentHashMap<>();
  private final ByteBuffer batch = ByteBuffer.allocate(BATCH_BYTES);
  private volatile boolean peerPaused;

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
    for (String nodeName : topology.getGroup("site").nodes()) {
      logs.add(startNode(nodeName, new LocalDisk(directory.resolve(nodeName))));
    }
    Runnable append = () -> logs.getFirst().append(batch, 1).join();
    try (DiskFile file = new LocalDisk(directory).create("baseline")) {
      measureCase("one file, write and fsync", 1, () -> appendDurably(file));
    }
    measureCase("warm-up", 8, append);
    measureCase("log", 1, append);
    measureCase("log", 64, append);
    peerPaused = true;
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

  private SiteLog startNode(String nodeName, Disk disk) throws IOException {
    EventLoop loop =
        new ThreadEventLoop(
            cause -> {
              cause.printStackTrace();
              Runtime.getRuntime().halt(1);
            });
    TopologyStore topologyStore = TopologyStore.open(loop, disk, topology);
    Rpc rpc = new Rpc(nodeName, 1, loop, new InMemoryNetwork(nodeName), topologyStore);
    SiteLog log =
        new SiteLog(
            new NodeEnvironment(
                nodeName, loop, Clock.SYSTEM, disk, rpc, topologyStore, new Random()));
    log.start().join();
    return log;
  }

  private final class InMemoryNetwork implements Network {
    private final String nodeName;

    InMemoryNetwork(String nodeName) {
      this.nodeName = nodeName;
    }

    @Override
    public CompletableFuture<ByteBuffer> send(
        String targetName, Lane lane, List<ByteBuffer> request, long timeoutMs) {
      Receiver receiver = receivers.get(targetName);
      if (receiver == null
          || (peerPaused && (PAUSED_NODE.equals(nodeName) || PAUSED_NODE.equals(targetName)))) {
        return new CompletableFuture<ByteBuffer>().orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
      }
      return receiver
          .receive(nodeName, concatenateBuffers(request))
          .thenApply(SiteLogBenchmark::concatenateBuffers);
    }

    @Override
    public void setReceiver(Receiver receiver) {
      receivers.put(nodeName, receiver);
    }
  }

  private static ByteBuffer concatenateBuffers(List<ByteBuffer> buffers) {
    ByteBuffer result = ByteBuffer.allocate(buffers.stream().mapToInt(ByteBuffer::remaining).sum());
    buffers.forEach(result::put);
    return result.flip();
  }
}
