package com.caravel.adrollup.benchmarks.serving;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Limits the page cache of this process's data files, and leaves the rest of the machine's alone.
 * It evicts the files in a cycle, and completes one cycle for each twice the limit that the process
 * reads from disk. Half of those bytes are cached on average. Frequently read pages are evicted
 * like any others, so the kernel's policy would read less. Needs Linux 5.4 or later.
 */
final class PageCacheLimiter {
  static final String THREAD_NAME = "cache_limiter";

  private static final long POLL_INTERVAL_MS = 20;
  private static final long MAPPING_REFRESH_NANOS = 500_000_000;

  /** Unlike MADV_DONTNEED, it is harmless if the address has been reused. */
  private static final int MADV_PAGEOUT = 21;

  private static final int POSIX_FADV_DONTNEED = 4;
  private static final MemoryLayout INT = ValueLayout.JAVA_INT;
  private static final MemoryLayout LONG = ValueLayout.JAVA_LONG;
  private static final MethodHandle MADVISE = findFunction("madvise", LONG, LONG, INT);
  private static final MethodHandle FADVISE = findFunction("posix_fadvise", INT, LONG, LONG, INT);
  private static final MethodHandle OPEN = findFunction("open", ValueLayout.ADDRESS, INT);
  private static final MethodHandle CLOSE = findFunction("close", INT);

  private record AddressRange(long start, long end) {}

  private final List<Path> directories;
  private final long limitBytes;
  private Map<String, List<AddressRange>> rangesByPath = Map.of();
  private long refreshNanos = System.nanoTime();

  PageCacheLimiter(List<Path> directories, long limitBytes) {
    this.directories = directories;
    this.limitBytes = limitBytes;
  }

  /** Returns the bytes that the process with the {@code /proc} directory has read from disk. */
  static long readDiskBytes(Path processDirectory) throws IOException {
    String line =
        Files.readAllLines(processDirectory.resolve("io")).stream()
            .filter(candidate -> candidate.startsWith("read_bytes"))
            .findFirst()
            .orElseThrow();
    return Long.parseLong(line.substring(line.indexOf(' ') + 1));
  }

  /** Evicts all files, and then keeps the limit on a thread until the process ends. */
  void start() throws IOException {
    for (Path file : listFiles()) {
      evictFile(file);
    }
    Thread.ofPlatform()
        .daemon()
        .name(THREAD_NAME)
        .start(
            () -> {
              try {
                runCycles();
              } catch (IOException | InterruptedException e) {
                throw new IllegalStateException("Limiting the page cache failed", e);
              }
            });
  }

  private void runCycles() throws IOException, InterruptedException {
    Path self = Path.of("/proc/self");
    List<Path> files = listFiles();
    double dueBytes = (double) readDiskBytes(self);
    for (long index = 0; ; index++) {
      dueBytes += 2.0 * (double) limitBytes / files.size();
      while (readDiskBytes(self) < (long) dueBytes) {
        Thread.sleep(POLL_INTERVAL_MS);
      }
      evictFile(files.get((int) (index % files.size())));
    }
  }

  private List<Path> listFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path directory : directories) {
      try (Stream<Path> paths = Files.walk(directory.toRealPath())) {
        files.addAll(paths.filter(Files::isRegularFile).toList());
      } catch (UncheckedIOException _) {
        // A node has deleted a file meanwhile.
        return listFiles();
      }
    }
    Collections.shuffle(files, new SplittableRandom(1));
    return files;
  }

  /** The kernel drops mapped pages only by their address, and the others only by their file. */
  private void evictFile(Path file) throws IOException {
    if (System.nanoTime() - refreshNanos >= 0) {
      rangesByPath = readMappings();
      refreshNanos = System.nanoTime() + MAPPING_REFRESH_NANOS;
    }
    try (Arena arena = Arena.ofConfined()) {
      for (AddressRange range : rangesByPath.getOrDefault(file.toString(), List.of())) {
        var _ = (int) MADVISE.invokeExact(range.start(), range.end() - range.start(), MADV_PAGEOUT);
      }
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), 0);
      if (descriptor >= 0) {
        var _ = (int) FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        var _ = (int) CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IOException("Cannot evict file=" + file, e);
    }
  }

  private static Map<String, List<AddressRange>> readMappings() throws IOException {
    Map<String, List<AddressRange>> ranges = new HashMap<>();
    for (String line : Files.readAllLines(Path.of("/proc/self/maps"))) {
      int pathIndex = line.indexOf('/');
      int dashIndex = line.indexOf('-');
      if (pathIndex >= 0) {
        ranges
            .computeIfAbsent(line.substring(pathIndex), _ -> new ArrayList<>())
            .add(
                new AddressRange(
                    Long.parseUnsignedLong(line, 0, dashIndex, 16),
                    Long.parseUnsignedLong(line, dashIndex + 1, line.indexOf(' '), 16)));
      }
    }
    return ranges;
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(INT, parameters));
  }
}
