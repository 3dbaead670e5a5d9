package com.caravel.adrollup.store.file;

import com.caravel.adrollup.transport.MappedFile;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Allocates the arrays of one job: on the heap up to a limit, and beyond it in mapped temporary
 * files, whose pages the kernel can evict. Thread-safe.
 */
public final class SpillArena implements AutoCloseable {
  /** An array below one page is always on the heap. */
  private static final int MIN_SPILLED_BYTES = 4096;

  private final StoreDirectory directory;
  private final Map<IntArray, Runnable> releaseActions = new IdentityHashMap<>();
  private long freeHeapBytes;

  public SpillArena(StoreDirectory directory, long maxHeapBytes) {
    this.directory = directory;
    freeHeapBytes = maxHeapBytes;
  }

  /** Returns length zeros, which are valid until {@link #freeArray} or {@link #close}. Blocks. */
  public synchronized IntArray allocateArray(int length) throws IOException {
    long byteCount = (long) length * Integer.BYTES;
    if (byteCount > freeHeapBytes && byteCount >= MIN_SPILLED_BYTES) {
      MappedFile file =
          directory
              .getDisk()
              .mapTemporary(StoreDirectory.getPath(directory.createFileName(".tmp")), byteCount);
      IntArray spilled = IntArray.wrap(file.segment());
      releaseActions.put(spilled, file::close);
      return spilled;
    }
    IntArray array = IntArray.wrap(new int[length]);
    freeHeapBytes -= byteCount;
    releaseActions.put(array, () -> freeHeapBytes += byteCount);
    return array;
  }

  /** Returns the first length elements of array, which becomes invalid. */
  public IntArray truncateArray(IntArray array, int length) throws IOException {
    if (length == array.getLength()) {
      return array;
    }
    IntArray prefix = allocateArray(length);
    prefix.setAll(array::get);
    freeArray(array);
    return prefix;
  }

  public synchronized void freeArray(IntArray array) {
    Objects.requireNonNull(releaseActions.remove(array), "array is not allocated here").run();
    array.dropHeapValues();
  }

  @Override
  public synchronized void close() {
    List.copyOf(releaseActions.keySet()).forEach(this::freeArray);
  }
}
