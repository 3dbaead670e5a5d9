package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.column.BlockCache;
import com.caravel.adrollup.store.column.Table;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The codes of one level of a dimension group in one cube file. They number the file's distinct
 * values of the level's dimensions in ascending order, and the file stores for each code a tuple of
 * the store's dictionary that has those values. Thread-safe.
 *
 * <p>The tuples are decoded on first use. All levels together keep a sixteenth of the heap.
 */
final class Level {
  private static final long MAX_CACHED_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final int CACHE_ENTRY_BYTES = 96;

  /** The cached arrays, oldest first. Guards cachedBytes. */
  private static final ArrayDeque<CacheEntry> CACHE = new ArrayDeque<>();

  private static long cachedBytes;

  private final int axis;
  private final Table table;
  private volatile int @Nullable [] tuples;
  private volatile int @Nullable [] codesByTuple;

  /** Gives the level a second chance before its eviction. Lost updates are harmless. */
  private boolean wasUsed;

  private record CacheEntry(WeakReference<Level> level, long byteCount) {}

  Level(int axis, Table table) {
    this.axis = axis;
    this.table = table;
  }

  int getAxis() {
    return axis;
  }

  int getCodeCount() {
    return table.getRowCount();
  }

  /** Returns each code's tuple. The caller must not modify the array. */
  int[] getTuples() {
    if (!wasUsed) {
      wasUsed = true;
    }
    int[] cached = tuples;
    return cached != null ? cached : loadTuples();
  }

  /** Returns the codes whose tuple is one of soughtTuples. */
  BitSet findCodes(int[] soughtTuples) {
    int[] codes = codesByTuple;
    if (codes == null) {
      int[] levelTuples = getTuples();
      codes = new int[Arrays.stream(levelTuples).max().orElse(0) + 1];
      for (int code = 0; code < levelTuples.length; code++) {
        codes[levelTuples[code]] = code + 1;
      }
      codesByTuple = codes;
      addToCache(this, codes);
    }
    BitSet found = new BitSet();
    for (int tuple : soughtTuples) {
      if (tuple < codes.length && codes[tuple] > 0) {
        found.set(codes[tuple] - 1);
      }
    }
    return found;
  }

  private synchronized int[] loadTuples() {
    int[] loaded = tuples;
    if (loaded == null) {
      loaded = new int[getCodeCount()];
      BlockCache cache = new BlockCache();
      long[] values = new long[Math.min(loaded.length, Table.BLOCK_ROW_COUNT)];
      for (int start = 0; start < loaded.length; start += values.length) {
        int count = Math.min(values.length, loaded.length - start);
        table.readLongs(cache, Table.KEY_COLUMN, start, count, values);
        for (int index = 0; index < count; index++) {
          loaded[start + index] = (int) values[index];
        }
      }
      tuples = loaded;
      addToCache(this, loaded);
    }
    return loaded;
  }

  private static void addToCache(Level owner, int[] array) {
    synchronized (CACHE) {
      CACHE.add(
          new CacheEntry(
              new WeakReference<>(owner), CACHE_ENTRY_BYTES + (long) Integer.BYTES * array.length));
      cachedBytes += CACHE.getLast().byteCount();
      for (int sparedCount = CACHE.size();
          cachedBytes > MAX_CACHED_BYTES || CACHE.getFirst().level().refersTo(null);
          sparedCount--) {
        CacheEntry oldest = CACHE.remove();
        Level level = oldest.level().get();
        if (level != null && level.wasUsed && sparedCount > 0) {
          level.wasUsed = false;
          CACHE.add(oldest);
          continue;
        }
        cachedBytes -= oldest.byteCount();
        if (level != null) {
          level.tuples = null;
          level.codesByTuple = null;
        }
        if (CACHE.isEmpty()) {
          return;
        }
      }
    }
  }
}
