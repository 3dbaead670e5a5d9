package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.MappedFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Allocates the large arrays of one build: in native memory up to its own limit and the node's, and
 * beyond it in mapped temporary files, whose pages the kernel can evict. Thread-safe.
 */
final class ScratchSpace implements AutoCloseable {
  /** Closing an arena pauses every thread, so smaller arrays are left to the collector. */
  private static final long MAX_COLLECTED_BYTES = 1 << 20;

  private final Disk disk;
  private final String path;
  private final IdentityHashMap<MemorySegment, Runnable> releaseActions = new IdentityHashMap<>();
  private final AtomicLong freeNodeBytes;
  private long freeMemoryBytes;

  /** {@code freeNodeBytes} is shared by all builds of a node. */
  ScratchSpace(Disk disk, String path, long maxMemoryBytes, AtomicLong freeNodeBytes) {
    this.freeNodeBytes = freeNodeBytes;
    this.disk = disk;
    this.path = path;
    freeMemoryBytes = maxMemoryBytes;
  }

  synchronized MemorySegment allocateBytes(long byteCount) throws IOException {
    if (!tryReserve(byteCount)) {
      MappedFile file = disk.mapTemporary(path, byteCount);
      MemorySegment segment = file.segment();
      releaseActions.put(segment, file::close);
      return segment;
    }
    boolean isCollected = byteCount <= MAX_COLLECTED_BYTES;
    Arena arena = isCollected ? Arena.ofAuto() : Arena.ofShared();
    MemorySegment segment = arena.allocate(byteCount, Long.BYTES);
    releaseActions.put(
        segment,
        () -> {
          if (!isCollected) {
            arena.close();
          }
          freeMemoryBytes += byteCount;
          freeNodeBytes.addAndGet(byteCount);
        });
    return segment;
  }

  private boolean tryReserve(long byteCount) {
    boolean fits =
        byteCount <= freeMemoryBytes
            && freeNodeBytes.getAndUpdate(free -> free >= byteCount ? free - byteCount : free)
                >= byteCount;
    freeMemoryBytes -= fits ? byteCount : 0;
    return fits;
  }

  synchronized void freeBytes(MemorySegment segment) {
    Objects.requireNonNull(releaseActions.remove(segment)).run();
  }

  @Override
  public synchronized void close() {
    List.copyOf(releaseActions.keySet()).forEach(this::freeBytes);
  }
}
