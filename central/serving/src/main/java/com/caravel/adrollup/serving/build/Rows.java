package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.engine.scan.RowPredicate;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** A view of consecutive rows of a {@link RowLayout} in scratch space. */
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
    for (int word = 0; word < stride; word++) {
      target.setWord(targetRow, word, getWord(row, word));
    }
  }

  /**
   * Copies the rows that pass {@code predicate} to target from {@code start}, and returns their
   * end.
   */
  long copyMatchingRows(RowPredicate predicate, Rows target, long start) {
    long targetRow = start;
    for (long row = 0; row < count; row++) {
      if (predicate.acceptsRow(this, row)) {
        copyRow(row, target, targetRow++);
      }
    }
    return targetRow;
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
