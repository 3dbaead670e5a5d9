package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.Measures;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.Sections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.ToIntFunction;

/** A scan of selected rows of one memtable section, in arrival order. */
final class MemtableScan implements Scan {
  /** Times are read in batches, so that their cache misses overlap. */
  private static final int SPLIT_BATCH_SIZE = 1024;

  private final Dictionary dictionary;
  private final RowBuffer[] chunks;
  private final int typeMask;
  private final int sectionId;
  private final long advertiser;
  private final RowSelection selection;
  private final int[] references;

  MemtableScan(
      Dictionary dictionary,
      RowBuffer[] chunks,
      int typeMask,
      int sectionId,
      RowSelection selection) {
    this.dictionary = dictionary;
    this.chunks = chunks;
    this.typeMask = typeMask;
    this.sectionId = sectionId;
    this.selection = selection;
    advertiser = Sections.getAdvertiser(dictionary, sectionId);
    references = selection.getReferences();
  }

  @Override
  public StoreDictionary getDictionary() {
    return dictionary;
  }

  @Override
  public long getAdvertiser() {
    return advertiser;
  }

  @Override
  public int getRowCount() {
    return selection.getRowCount();
  }

  @Override
  public int getTypeMask() {
    return typeMask;
  }

  @Override
  public boolean isRollup() {
    return false;
  }

  @Override
  public boolean isRetraction() {
    return Sections.isRetraction(sectionId);
  }

  @Override
  public boolean isTimeOrdered() {
    return false;
  }

  @Override
  public long getMinTimeMs() {
    return selection.getMinTimeMs();
  }

  @Override
  public long getMaxTimeMs() {
    return selection.getMaxTimeMs();
  }

  @Override
  public List<Scan> splitByBucket(
      ReadBuffers buffers, int startRow, int endRow, LongUnaryOperator bucketEnd) {
    Map<Long, RowSelection> partsByEndMs = new TreeMap<>();
    long[] timesMs = new long[Math.min(SPLIT_BATCH_SIZE, endRow - startRow)];
    RowSelection part = null;
    long endMs = 0;
    for (int row = startRow; row < endRow; row++) {
      int index = (row - startRow) % SPLIT_BATCH_SIZE;
      if (index == 0) {
        readTimesMs(buffers, row, Math.min(SPLIT_BATCH_SIZE, endRow - row), timesMs);
      }
      long timeMs = timesMs[index];
      if (part == null || timeMs < part.getMinTimeMs() || timeMs >= endMs) {
        endMs = bucketEnd.applyAsLong(timeMs);
        part =
            partsByEndMs.computeIfAbsent(
                endMs, toMs -> new RowSelection(Long.MIN_VALUE, toMs, 0, false));
      }
      part.addRow(references[row], timeMs);
    }
    return partsByEndMs.values().stream()
        .<Scan>map(rows -> new MemtableScan(dictionary, chunks, typeMask, sectionId, rows))
        .toList();
  }

  @Override
  public long readTimeMs(ReadBuffers buffers, int row) {
    return readWord(row, RowBuffer.TIME_WORD);
  }

  @Override
  public void readTimesMs(ReadBuffers buffers, int startRow, int rowCount, long[] target) {
    readWords(_ -> RowBuffer.TIME_WORD, startRow, rowCount, target);
  }

  @Override
  public void readTupleCodes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int rowCount, int[] target) {
    int groupIndex = group.getIndex();
    for (int index = 0; index < rowCount; ) {
      RowBuffer chunk = Memtable.getChunk(chunks, references[startRow + index]);
      for (int end = findChunkEnd(startRow, index, rowCount); index < end; index++) {
        target[index] =
            chunk.getTupleCode(Memtable.getChunkRow(references[startRow + index]), groupIndex);
      }
    }
  }

  @Override
  public void readTypeCodes(ReadBuffers buffers, int startRow, int rowCount, int[] target) {
    for (int index = 0; index < rowCount; ) {
      RowBuffer chunk = Memtable.getChunk(chunks, references[startRow + index]);
      for (int end = findChunkEnd(startRow, index, rowCount); index < end; index++) {
        int row = Memtable.getChunkRow(references[startRow + index]);
        target[index] = RowBuffer.decodeType(chunk.getWord(row, RowBuffer.HEADER_WORD));
      }
    }
  }

  @Override
  public int readMeasure(
      ReadBuffers buffers, Measure measure, int startRow, int rowCount, long[] target) {
    int typeCode = measure.getTypeCode();
    if (typeCode >= 0) {
      readWords(_ -> RowBuffer.HEADER_WORD, startRow, rowCount, target);
      for (int index = 0; index < rowCount; index++) {
        target[index] = RowBuffer.decodeType(target[index]);
      }
      Measures.convertTypesToCounts(target, rowCount, typeCode);
      return 1;
    }
    readWords(chunk -> chunk.findAmountWord(measure), startRow, rowCount, target);
    return countMagnitudeBits(target, rowCount);
  }

  /**
   * Returns the result of {@link #readMeasure} for the first {@code rowCount} of {@code values}.
   */
  static int countMagnitudeBits(long[] values, int rowCount) {
    long magnitudes = 0;
    for (int index = 0; index < rowCount; index++) {
      magnitudes |= values[index] < 0 ? -values[index] : values[index];
    }
    return Long.SIZE - Long.numberOfLeadingZeros(magnitudes);
  }

  /** Reads the word that {@code wordFinder} gives for each chunk, or 0 if that is negative. */
  private void readWords(
      ToIntFunction<RowBuffer> wordFinder, int startRow, int rowCount, long[] target) {
    for (int index = 0; index < rowCount; ) {
      RowBuffer chunk = Memtable.getChunk(chunks, references[startRow + index]);
      int word = wordFinder.applyAsInt(chunk);
      for (int end = findChunkEnd(startRow, index, rowCount); index < end; index++) {
        target[index] =
            word < 0 ? 0 : chunk.getWord(Memtable.getChunkRow(references[startRow + index]), word);
      }
    }
  }

  /** Returns the end of the rows from {@code index} on, of {@code startRow}, that share a chunk. */
  private int findChunkEnd(int startRow, int index, int rowCount) {
    int chunkIndex = references[startRow + index] >>> Memtable.CHUNK_ROW_BITS;
    int end = index + 1;
    while (end < rowCount && references[startRow + end] >>> Memtable.CHUNK_ROW_BITS == chunkIndex) {
      end++;
    }
    return end;
  }

  private long readWord(int row, int word) {
    return Memtable.getChunk(chunks, references[row])
        .getWord(Memtable.getChunkRow(references[row]), word);
  }
}
