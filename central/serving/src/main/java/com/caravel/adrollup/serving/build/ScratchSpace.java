package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.MappedFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/**
 * Allocates the large arrays of one build: in native memory up to a limit, and beyond it in mapped
 * temporary files, whose pages the kernel can evict. Thread-safe.
 */
final class ScratchSpace implements AutoCloseable {
  /** Closing an arena pauses every thread, so smaller arrays are left to the collector. */
  private static final long MAX_COLLECTED_BYTES = 1 << 20;

  private final Disk disk;
  private final String path;
  private final IdentityHashMap<MemorySegment, Runnable> releaseActions = new IdentityHashMap<>();
  private long freeMemoryBytes;

  ScratchSpace(Disk disk, String path, long maxMemoryBytes) {
    this.disk = disk;
    this.path = path;
    freeMemoryBytes = maxMemoryBytes;
  }

  synchronized MemorySegment allocateBytes(long byteCount) throws IOException {
    if (byteCount > freeMemoryBytes) {
      MappedFile file = disk.mapTemporary(path, byteCount);
      MemorySegment segment = file.segment();
      releaseActions.put(segment, file::close);
      return segment;
    }
    if (byteCount <= MAX_COLLECTED_BYTES) {
      MemorySegment segment = Arena.ofAuto().allocate(byteCount, Long.BYTES);
      freeMemoryBytes -= byteCount;
      releaseActions.put(segment, () -> freeMemoryBytes += byteCount);
      return segment;
    }
    Arena arena = Arena.ofShared();
    MemorySegment segment = arena.allocate(byteCount, Long.BYTES);
    freeMemoryBytes -= byteCount;
    releaseActions.put(
        segment,
        () -> {
          arena.close();
          freeMemoryBytes += byteCount;
        });
    return segment;
  }

  synchronized void freeBytes(MemorySegment segment) {
    Objects.requireNonNull(releaseActions.remove(segment)).run();
  }

  @Override
  public synchronized void close() {
    List.copyOf(releaseActions.keySet()).forEach(this::freeBytes);
  }
}
