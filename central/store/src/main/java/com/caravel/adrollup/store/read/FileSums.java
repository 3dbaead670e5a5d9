package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.row.SectionSums;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.transport.MemoryBudget;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SectionSums} of whole segments and cubes, which never change. Those that were used
 * longest ago are dropped first. Thread-safe.
 */
final class FileSums {
  static final FileSums INSTANCE = new FileSums(MemoryBudget.FILE_CACHES.getBytes() / 4);

  /** {@code sums} is empty if one of them exceeds 64 bits. */
  private record Entry(Optional<SectionSums> sums, long byteCount, long useNumber) {}

  private final long maxBytes;
  private final Map<DataFile, Entry> entriesByFile = new WeakHashMap<>();
  private long useCount;

  FileSums(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized boolean containsFile(DataFile file) {
    return entriesByFile.containsKey(file);
  }

  /** The rows of one file. {@code scans} returns all of one of {@code sectionIds}. */
  record Contents(
      IntStream sectionIds,
      IntFunction<List<? extends Scan>> scans,
      Collection<Measure> measures) {}

  /** Returns the sums of {@code file}, unless one of them exceeds 64 bits. */
  Optional<SectionSums> getSums(DataFile file, ReadBuffers buffers, Supplier<Contents> contents) {
    synchronized (this) {
      Entry entry = entriesByFile.get(file);
      if (entry != null) {
        entriesByFile.put(file, new Entry(entry.sums, entry.byteCount, useCount++));
        return entry.sums;
      }
    }
    Optional<SectionSums> sums = computeSums(contents.get(), buffers);
    addEntry(file, sums);
    return sums;
  }

  private synchronized void addEntry(DataFile file, Optional<SectionSums> sums) {
    entriesByFile.put(
        file, new Entry(sums, sums.map(SectionSums::getHeapBytes).orElse(0L), useCount++));
    while (entriesByFile.values().stream().mapToLong(Entry::byteCount).sum() > maxBytes) {
      entriesByFile.values().stream()
          .min(Comparator.comparingLong(Entry::useNumber))
          .ifPresent(entriesByFile.values()::remove);
    }
  }

  private static Optional<SectionSums> computeSums(Contents contents, ReadBuffers buffers) {
    SectionSums sums = new SectionSums();
    long[] values = new long[Scan.MAX_BATCH_ROW_COUNT];
    int[] positions = new int[Scan.MAX_BATCH_ROW_COUNT];
    try {
      for (int sectionId :
          contents.sectionIds.filter(id -> Sections.getEventWeight(id) != 0).toArray()) {
        for (Scan scan : contents.scans.apply(sectionId)) {
          // A cube's plan may subtract the rows of one table from those of another.
          int entry =
              sums.findOrAddEntry(
                  scan.isRetraction() == Sections.isRetraction(sectionId)
                      ? sectionId
                      : Sections.negateSection(sectionId));
          int endRow = scan.getRowCount();
          buffers.clearAnnouncedReads();
          scan.announceRead(buffers, 0, endRow);
          for (int row = scan.skipRows(buffers, 0, endRow); row < endRow; ) {
            int rowCount = Math.min(endRow - row, scan.countBatchRows(buffers, row));
            int selectedCount = scan.selectRows(buffers, row, rowCount, positions);
            for (Measure measure : contents.measures) {
              if (scan.readMeasure(buffers, measure, row, rowCount, values) > 0) {
                sums.addValue(
                    entry,
                    measure.getIndex(),
                    sumValues(values, selectedCount < rowCount ? positions : null, selectedCount));
              }
            }
            row = scan.skipRows(buffers, row + rowCount, endRow);
          }
        }
      }
    } catch (ArithmeticException _) {
      // The engine sums the file's rows in 128 bits.
      return Optional.empty();
    } finally {
      buffers.clearAnnouncedReads();
    }
    sums.dropIndex();
    return Optional.of(sums);
  }

  private static long sumValues(long[] values, int @Nullable [] positions, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum = Math.addExact(sum, values[positions == null ? index : positions[index]]);
    }
    return sum;
  }
}
