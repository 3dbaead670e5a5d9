package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.memtable.SectionRollup.Axis;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The rollups of a memtable's sections that reports have asked for. A section only grows, so a
 * rollup of its first rows is valid for every view that has them, and a report reads only the later
 * rows raw. Thread-safe.
 */
final class SectionRollupCache {
  /** Fewer raw rows cost less than extending a rollup. */
  private static final int MIN_ADDED_ROW_COUNT = 512;

  /** An extension runs on one thread while its report waits, whereas a raw scan runs on all. */
  private static final int MAX_ADDED_ROW_COUNT = 32_768;

  /** Adding a row costs about three scans of it, so a rollup for fewer requests is a loss. */
  private static final int MIN_REQUEST_COUNT = 3;

  /** All rollups together take at most a quarter of the memory of the memtable's rows. */
  private static final int MAX_BYTES_PER_ROW = 22;

  /** The sums of a section's first {@code sourceRowCount} rows. */
  record Prefix(SectionRollup rollup, int sourceRowCount) {}

  private record Key(int sectionId, List<Axis> axes) {}

  private static final class Entry {
    final AtomicLong requestCount = new AtomicLong();

    /** Set while a thread extends the rollup. */
    final AtomicBoolean isLocked = new AtomicBoolean();

    /** After a failure, the size of the section from which an extension is tried again. */
    volatile long minRowCount;

    volatile @Nullable Prefix prefix;
  }

  private final Map<Key, Entry> entriesByKey = new ConcurrentHashMap<>();
  private final AtomicLong byteCount = new AtomicLong();

  interface RowSelector {
    /** Returns the section's raw rows [startRow, endRow), which are numbered oldest first. */
    Scan selectRows(int startRow, int endRow);
  }

  /** One view's rows of a section. */
  record Section(
      int id, int rowCount, int amountCount, long memtableRowCount, RowSelector rawRows) {}

  long getByteCount() {
    return byteCount.get();
  }

  /** Returns the rows in the range of {@code request} of a rollup that answers it, or null. */
  @Nullable Prefix findPrefix(Section section, ScanRequest request) {
    List<Axis> axes =
        section.rowCount < MIN_ADDED_ROW_COUNT ? null : SectionRollup.findAxes(request);
    if (axes == null) {
      return null;
    } else if (axes.size() == 1) {
      // All requests that read only one group share a rollup by its tuples.
      axes = List.of(new Axis(axes.getFirst().group(), null));
    }
    Entry entry = entriesByKey.computeIfAbsent(new Key(section.id, axes), _ -> new Entry());
    Prefix prefix =
        entry.requestCount.incrementAndGet() < MIN_REQUEST_COUNT
            ? null
            : extendPrefix(entry, section, axes);
    if (prefix == null || prefix.sourceRowCount > section.rowCount) {
      return null;
    }
    SectionRollup rows = prefix.rollup.selectRows(request);
    return rows == null ? null : new Prefix(rows, prefix.sourceRowCount);
  }

  /** Extending copies the rollup, so it waits for half as many new rows. No thread waits for it. */
  private @Nullable Prefix extendPrefix(Entry entry, Section section, List<Axis> axes) {
    if (!needsExtension(entry, section) || !entry.isLocked.compareAndSet(false, true)) {
      return entry.prefix;
    }
    try {
      return needsExtension(entry, section) ? buildPrefix(entry, section, axes) : entry.prefix;
    } catch (ArithmeticException _) {
      // The engine sums the raw rows in 128 bits.
      entry.minRowCount = Long.MAX_VALUE;
      return entry.prefix;
    } finally {
      entry.isLocked.set(false);
    }
  }

  /** Returns the rollup with further rows of {@code section}, and keeps it if the budget allows. */
  private Prefix buildPrefix(Entry entry, Section section, List<Axis> axes) {
    Prefix previous = entry.prefix;
    int startRow = previous == null ? 0 : previous.sourceRowCount;
    int endRow = startRow + countAddedRows(section, startRow);
    SectionRollup rollup =
        SectionRollupBuilder.buildRollup(
            previous == null ? null : previous.rollup,
            section.rawRows.selectRows(startRow, endRow),
            axes,
            section.amountCount);
    Prefix extended = new Prefix(rollup, endRow);
    long addedBytes =
        rollup.columns().countBytes()
            - (previous == null ? 0 : previous.rollup.columns().countBytes());
    if (byteCount.addAndGet(addedBytes) > MAX_BYTES_PER_ROW * section.memtableRowCount) {
      byteCount.addAndGet(-addedBytes);
      entry.minRowCount = 2L * section.rowCount;
    } else {
      entry.prefix = extended;
    }
    return extended;
  }

  private static boolean needsExtension(Entry entry, Section section) {
    Prefix prefix = entry.prefix;
    return section.rowCount >= entry.minRowCount
        && (prefix == null
            || countAddedRows(section, prefix.sourceRowCount)
                >= Math.max(MIN_ADDED_ROW_COUNT, prefix.rollup.getRowCount() / 2));
  }

  private static int countAddedRows(Section section, int startRow) {
    return Math.min(MAX_ADDED_ROW_COUNT, section.rowCount - startRow);
  }
}
