package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.SectionSums;
import com.caravel.adrollup.store.row.Sections;
import java.util.Optional;
import java.util.stream.IntStream;

/** Sums all sections of a memtable in one pass, in the order of its memory. For one use. */
final class SectionSummer {
  private static final int[] COUNT_INDEXES =
      IntStream.range(0, EventType.MAX_COUNT)
          .map(code -> Measure.ofCount(EventType.fromCode(code)).getIndex())
          .toArray();

  private final RowBuffer[] chunks;
  private final int amountCount;
  private final long fromMs;
  private final long toMs;
  private final SectionSums sums = new SectionSums();

  /** Sums the counts, and the first {@code amountCount} amounts, of the rows in [fromMs, toMs). */
  SectionSummer(RowBuffer[] chunks, int amountCount, long fromMs, long toMs) {
    this.chunks = chunks;
    this.amountCount = amountCount;
    this.fromMs = fromMs;
    this.toMs = toMs;
  }

  /** Returns nothing if a sum exceeds 64 bits. */
  Optional<SectionSums> sumRuns(SectionRuns.View sections) {
    int[] sectionIds = sections.listSections().toArray();
    try {
      sections.forEachRun((index, reference, count) -> addRun(sectionIds[index], reference, count));
      return Optional.of(sums);
    } catch (ArithmeticException _) {
      return Optional.empty();
    }
  }

  private void addRun(int sectionId, int reference, int rowCount) {
    if (Sections.getEventWeight(sectionId) == 0) {
      return;
    }
    RowBuffer rows = Memtable.getChunk(chunks, reference);
    int firstRow = Memtable.getChunkRow(reference);
    for (int row = firstRow; row < firstRow + rowCount; row++) {
      long timeMs = rows.getTimeMs(row);
      if (timeMs >= fromMs && timeMs < toMs) {
        int entry = sums.findOrAddEntry(sectionId);
        sums.addValue(entry, COUNT_INDEXES[rows.getTypeCode(row)], 1);
        for (int number = 0; number < amountCount; number++) {
          Measure amount = Measure.ofAmount(number);
          int word = rows.findAmountWord(amount);
          sums.addValue(entry, amount.getIndex(), word < 0 ? 0 : rows.getWord(row, word));
        }
      }
    }
  }
}
