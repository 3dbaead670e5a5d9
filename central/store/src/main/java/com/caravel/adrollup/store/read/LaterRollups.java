package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.memtable.SectionRollup;
import com.caravel.adrollup.store.memtable.SectionRollup.Axis;
import com.caravel.adrollup.store.memtable.SectionRollupBuilder;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.transport.MemoryBudget;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rollups of the rows that were saved after a cutoff, in the large sections of segments that span
 * it. These are mostly late events, which no cube separates from the earlier ones, and whose raw
 * scan decodes both. Reports with the same dimensions share one. Thread-safe.
 */
final class LaterRollups {
  static final LaterRollups INSTANCE = new LaterRollups(MemoryBudget.FILE_CACHES.getBytes() / 4);

  /** Fewer raw rows cost less than looking up a rollup. */
  static final int MIN_ROW_COUNT = 512;

  /** A rollup is built on one thread while its report waits, whereas a raw scan runs on all. */
  private static final int MAX_ROW_COUNT = 1 << 18;

  /** Adding a row costs about three scans of it, so a rollup for fewer requests is a loss. */
  private static final int MIN_REQUEST_COUNT = 3;

  /** Four uncompressed rollups must fit, or each would be built again after its eviction. */
  private static final int MIN_BUDGET_BYTES_PER_ROW = 4 * 48;

  private static final int BYTES_PER_ENTRY = 256;

  private record Key(int sectionId, List<Axis> axes) {}

  private static final class Entry {
    long requestCount;
    @Nullable SectionRollup rollup;
  }

  /** One segment's entries, which are for the latest cutoff that reports have used. */
  private static final class Division {
    final long cutoffMs;
    final Map<Key, Entry> entriesByKey = new HashMap<>();
    long byteCount;
    long useNumber;

    Division(long cutoffMs) {
      this.cutoffMs = cutoffMs;
    }
  }

  private final long maxBytes;

  /** This object's lock guards it, its divisions and their entries. */
  private final Map<Segment, Division> divisionsBySegment = new WeakHashMap<>();

  private long useCount;

  private LaterRollups(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Returns the rows in the range of {@code request} of a rollup that answers it, or null.
   *
   * @param laterRows supplies all rows of the section that were saved from {@code cutoffMs} on
   */
  @Nullable Scan findRows(
      Segment segment,
      int sectionId,
      long cutoffMs,
      ScanRequest request,
      Supplier<Scan> laterRows) {
    List<Axis> axes = SectionRollup.findAxes(request);
    // Nearly every late event has a publisher of its own in its quarter hour.
    if (axes == null || axes.stream().anyMatch(axis -> axis.group() == DimensionGroup.INVENTORY)) {
      return null;
    }
    Division division;
    Entry entry;
    SectionRollup rollup;
    boolean isBuilder;
    synchronized (this) {
      division = divisionsBySegment.get(segment);
      if (division == null || division.cutoffMs < cutoffMs) {
        division = new Division(cutoffMs);
        divisionsBySegment.put(segment, division);
      } else if (division.cutoffMs > cutoffMs) {
        return null;
      }
      division.useNumber = useCount++;
      entry = division.entriesByKey.computeIfAbsent(new Key(sectionId, axes), _ -> new Entry());
      if (entry.requestCount == 0) {
        addBytes(division, BYTES_PER_ENTRY);
      }
      isBuilder = ++entry.requestCount == MIN_REQUEST_COUNT;
      rollup = entry.rollup;
    }
    if (isBuilder) {
      rollup = tryBuildRollup(segment, laterRows.get(), axes);
      synchronized (this) {
        entry.rollup = rollup;
        addBytes(division, rollup == null ? 0 : rollup.countBytes());
      }
    }
    return rollup == null ? null : rollup.selectRows(request);
  }

  private @Nullable SectionRollup tryBuildRollup(Segment segment, Scan rows, List<Axis> axes) {
    if (rows.getRowCount() > Math.min(MAX_ROW_COUNT, maxBytes / MIN_BUDGET_BYTES_PER_ROW)) {
      return null;
    }
    int amountCount =
        segment.getMeasures().stream()
            .filter(measure -> !measure.isCount())
            .mapToInt(measure -> measure.getAmountNumber() + 1)
            .reduce(Measure.BUILT_IN_AMOUNT_COUNT, Math::max);
    try {
      return SectionRollupBuilder.buildRollup(null, rows, axes, amountCount);
    } catch (ArithmeticException _) {
      // The engine sums the raw rows in 128 bits.
      return null;
    }
  }

  /** Drops the divisions that were used longest ago until all fit. */
  private void addBytes(Division grown, long byteCount) {
    grown.byteCount += byteCount;
    while (divisionsBySegment.values().stream().mapToLong(division -> division.byteCount).sum()
        > maxBytes) {
      divisionsBySegment.values().stream()
          .min(Comparator.comparingLong(division -> division.useNumber))
          .ifPresent(divisionsBySegment.values()::remove);
    }
  }
}
