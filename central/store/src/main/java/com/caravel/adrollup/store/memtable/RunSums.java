package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.SectionSums;
import com.caravel.adrollup.store.row.Sections;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Sums all sections of a memtable in the order of its memory. Its runs are divided into
 * <i>parts</i> of equal numbers. A complete part never changes, so its sums are kept, by UTC day.
 * Thread-safe.
 */
final class RunSums {
  private static final int PART_RUN_COUNT = 1 << 15;
  private static final int[] COUNT_INDEXES =
      IntStream.range(0, EventType.MAX_COUNT)
          .map(code -> Measure.ofCount(EventType.fromCode(code)).getIndex())
          .toArray();

  /** One view's rows, which have the first {@code amountCount} amounts. */
  @SuppressWarnings("ArrayRecordComponent")
  record Rows(RowBuffer[] chunks, SectionRuns.View sections, int amountCount) {
    int countCompleteParts() {
      return sections.countRuns() / PART_RUN_COUNT;
    }
  }

  /** A part is empty if one of its sums exceeds 64 bits. */
  private final Map<Integer, Optional<NavigableMap<Long, SectionSums>>> partsByIndex =
      new ConcurrentHashMap<>();

  private final AtomicLong byteCount = new AtomicLong();

  long getByteCount() {
    return byteCount.get();
  }

  /** Returns a task for each complete part that has not been summed. */
  List<Runnable> listPreparations(Rows rows) {
    return IntStream.range(0, rows.countCompleteParts())
        .filter(index -> !partsByIndex.containsKey(index))
        .<Runnable>mapToObj(
            index ->
                () -> {
                  var _ = getPart(rows, index);
                })
        .toList();
  }

  /** Returns sums that add up to the rows in [fromMs, toMs), unless one exceeds 64 bits. */
  Optional<List<SectionSums>> listSums(Rows rows, long fromMs, long toMs) {
    boolean hasWholeDays =
        Grain.DAY.getCellStart(fromMs) == fromMs && Grain.DAY.getCellStart(toMs) == toMs;
    int partCount = hasWholeDays ? rows.countCompleteParts() : 0;
    List<SectionSums> sums = new ArrayList<>();
    for (int index = 0; index <= partCount; index++) {
      Optional<NavigableMap<Long, SectionSums>> part =
          index < partCount
              ? getPart(rows, index).map(days -> days.subMap(fromMs, true, toMs, false))
              : sumRuns(rows, partCount * PART_RUN_COUNT, rows.sections.countRuns(), fromMs, toMs);
      if (part.isEmpty()) {
        return Optional.empty();
      }
      sums.addAll(part.get().values());
    }
    return Optional.of(sums);
  }

  private Optional<NavigableMap<Long, SectionSums>> getPart(Rows rows, int index) {
    if (!partsByIndex.containsKey(index)) {
      Optional<NavigableMap<Long, SectionSums>> part =
          sumRuns(
              rows,
              index * PART_RUN_COUNT,
              (index + 1) * PART_RUN_COUNT,
              Long.MIN_VALUE,
              Long.MAX_VALUE);
      if (Objects.isNull(partsByIndex.putIfAbsent(index, part))) {
        part.ifPresent(
            days -> days.values().forEach(sums -> byteCount.addAndGet(sums.getHeapBytes())));
      }
    }
    return partsByIndex.getOrDefault(index, Optional.empty());
  }

  private static Optional<NavigableMap<Long, SectionSums>> sumRuns(
      Rows rows, int startRun, int endRun, long fromMs, long toMs) {
    Pass pass = new Pass(rows, fromMs, toMs);
    try {
      rows.sections.forEachRunBetween(startRun, endRun, pass);
    } catch (ArithmeticException _) {
      return Optional.empty();
    }
    pass.sumsByDay.values().forEach(SectionSums::dropIndex);
    return Optional.of(pass.sumsByDay);
  }

  /** Adds the rows in [fromMs, toMs) of the runs that it gets. */
  private static final class Pass implements SectionRuns.RunConsumer {
    final NavigableMap<Long, SectionSums> sumsByDay = new TreeMap<>();
    private final Rows rows;
    private final int[] sectionIds;
    private final long fromMs;
    private final long toMs;

    /** The day of the last row, and its sums. */
    private long dayStartMs;

    private long dayEndMs;
    private SectionSums sums = new SectionSums();

    Pass(Rows rows, long fromMs, long toMs) {
      this.rows = rows;
      this.fromMs = fromMs;
      this.toMs = toMs;
      sectionIds = rows.sections.listSections().toArray();
    }

    @Override
    public void acceptRun(int sectionIndex, int firstReference, int rowCount) {
      int sectionId = sectionIds[sectionIndex];
      if (Sections.getEventWeight(sectionId) == 0) {
        return;
      }
      RowBuffer chunk = Memtable.getChunk(rows.chunks, firstReference);
      int firstRow = Memtable.getChunkRow(firstReference);
      for (int row = firstRow; row < firstRow + rowCount; row++) {
        long timeMs = chunk.getTimeMs(row);
        if (timeMs >= fromMs && timeMs < toMs) {
          selectDay(timeMs);
          addRow(sums.findOrAddEntry(sectionId), chunk, row);
        }
      }
    }

    private void selectDay(long timeMs) {
      if (timeMs < dayStartMs || timeMs >= dayEndMs) {
        dayStartMs = Grain.DAY.getCellStart(timeMs);
        dayEndMs = Grain.DAY.getCellEnd(timeMs);
        sums = sumsByDay.computeIfAbsent(dayStartMs, _ -> new SectionSums());
      }
    }

    private void addRow(int entry, RowBuffer chunk, int row) {
      sums.addValue(entry, COUNT_INDEXES[chunk.getTypeCode(row)], 1);
      for (int number = 0; number < rows.amountCount; number++) {
        Measure amount = Measure.ofAmount(number);
        int word = chunk.findAmountWord(amount);
        sums.addValue(entry, amount.getIndex(), word < 0 ? 0 : chunk.getWord(row, word));
      }
    }
  }
}
