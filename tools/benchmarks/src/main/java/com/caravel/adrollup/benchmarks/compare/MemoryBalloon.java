package com.caravel.adrollup.benchmarks.compare;

import com.caravel.adrollup.transport.system.JvmCommands;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A process that occupies all available memory but a fixed amount, which is then the limit of the
 * page cache. It shrinks when other processes grow. Needs Linux without swap.
 */
public final class MemoryBalloon implements AutoCloseable {
  private static final long CHUNK_BYTES = 128 << 20;
  private static final int MAX_CHUNKS_PER_STEP = 16;
  private static final long POLL_INTERVAL_MS = 10;

  private final Process process;

  /** Returns once about availableBytes remain. */
  public MemoryBalloon(long availableBytes) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            JvmCommands.createCommand(
                List.of("-Xmx128m", "-XX:MaxDirectMemorySize=64t"),
                MemoryBalloon.class,
                Long.toString(availableBytes)));
    // Huge pages are freed faster than a query can allocate.
    builder.environment().put("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
    process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    if (process.getInputStream().read() < 0) {
      throw new IOException("The memory balloon did not reach availableBytes=" + availableBytes);
    }
  }

  /** Returns false if the kernel has ended the process for lack of memory. */
  boolean isAlive() {
    return process.isAlive();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  /** Keeps arguments[0] bytes available until the parent ends, and prints a line at that size. */
  static void main(String[] arguments) throws IOException, InterruptedException {
    long targetBytes = Long.parseLong(arguments[0]);
    // If memory runs out, the kernel ends this process rather than the measured system.
    Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
    ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
    Deque<Arena> chunks = new ArrayDeque<>();
    boolean isReported = false;
    while (parent.isAlive()) {
      long excessCount = (MachineUsage.readAvailableBytes() - targetBytes) / CHUNK_BYTES;
      if (excessCount > 0) {
        chunks.addAll(
            IntStream.range(0, Math.clamp(excessCount / 2, 1, MAX_CHUNKS_PER_STEP))
                .parallel()
                .mapToObj(_ -> allocateChunk())
                .toList());
      } else if (excessCount < 0 && !chunks.isEmpty()) {
        chunks.removeFirst().close();
      } else if (isReported) {
        Thread.sleep(POLL_INTERVAL_MS);
      } else {
        System.out.println();
        isReported = true;
      }
    }
  }

  private static Arena allocateChunk() {
    Arena arena = Arena.ofShared();
    arena.allocate(CHUNK_BYTES).fill((byte) 1);
    return arena;
  }
}
