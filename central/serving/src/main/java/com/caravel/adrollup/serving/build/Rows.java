package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.StoredSum;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * A view of consecutive rows of a {@link RowLayout} in scratch space. The words that every layout
 * has are handled outside loops, because starting a loop takes longer than copying them.
 */
record Rows(MemorySegment words, int stride, long count) implements RowSet {
  static Rows allocateRows(ScratchSpace scratch, int stride, long count) throws IOException {
    return new Rows(scratch.allocateBytes(count * stride * Long.BYTES), stride, count);
  }

  /**
   * Returns a few rows that the collector frees. They are native like all others, so that the
   * compiler sees one kind of segment.
   */
  static Rows allocateChunk(int stride, int count) {
    return new Rows(
        Arena.ofAuto().allocate(ValueLayout.JAVA_LONG, (long) count * stride), stride, count);
  }

  long getWord(long row, int word) {
    return words.getAtIndex(ValueLayout.JAVA_LONG_UNALIGNED, row * stride + word);
  }

  void setWord(long row, int word, long value) {
    words.setAtIndex(ValueLayout.JAVA_LONG_UNALIGNED, row * stride + word, value);
  }

  void copyRow(long row, Rows target, long targetRow) {
    target.setWord(targetRow, 0, getWord(row, 0));
    target.setWord(targetRow, 1, getWord(row, 1));
    copySums(row, 2, target, targetRow);
  }

  /** Copies a row's words from {@code firstWord} on, which are at least the built-in sums. */
  void copySums(long row, int firstWord, Rows target, long targetRow) {
    target.setWord(targetRow, firstWord, getWord(row, firstWord));
    target.setWord(targetRow, firstWord + 1, getWord(row, firstWord + 1));
    target.setWord(targetRow, firstWord + 2, getWord(row, firstWord + 2));
    for (int word = firstWord + StoredSum.BUILT_IN_COUNT; word < stride; word++) {
      target.setWord(targetRow, word, getWord(row, word));
    }
  }

  /** Sets a row to the elements of {@code columns} at {@code index}. */
  void setRow(long row, long[][] columns, int index) {
    setWord(row, 0, columns[0][index]);
    setWord(row, 1, columns[1][index]);
    setWord(row, 2, columns[2][index]);
    setWord(row, 3, columns[3][index]);
    setWord(row, 4, columns[4][index]);
    for (int word = 2 + StoredSum.BUILT_IN_COUNT; word < stride; word++) {
      setWord(row, word, columns[word][index]);
    }
  }

  /**
   * Adds the elements of {@code columns} at {@code index} to a row's words from {@code firstWord}
   * on.
   */
  void addSums(long row, int firstWord, long[][] columns, int index) {
    addWord(row, firstWord, columns, index);
    addWord(row, firstWord + 1, columns, index);
    addWord(row, firstWord + 2, columns, index);
    for (int word = firstWord + StoredSum.BUILT_IN_COUNT; word < stride; word++) {
      addWord(row, word, columns, index);
    }
  }

  private void addWord(long row, int word, long[][] columns, int index) {
    setWord(row, word, getWord(row, word) + columns[word][index]);
  }

  void readColumn(long startRow, int rowCount, int word, long[] target) {
    for (int index = 0; index < rowCount; index++) {
      target[index] = getWord(startRow + index, word);
    }
  }

  void writeColumn(long startRow, int rowCount, int word, long[] values) {
    for (int index = 0; index < rowCount; index++) {
      setWord(startRow + index, word, values[index]);
    }
  }

  @Override
  public int countBatches() {
    return (int) Math.ceilDiv(count, ColumnBatch.MAX_ROW_COUNT);
  }

  @Override
  public void visitChunks(ChunkVisitor visitor) throws IOException {
    visitor.visitChunk(this);
  }

  /** Returns a view of the rows [start, end). */
  Rows sliceRows(long start, long end) {
    long rowBytes = (long) stride * Long.BYTES;
    return new Rows(words.asSlice(start * rowBytes, (end - start) * rowBytes), stride, end - start);
  }
}
