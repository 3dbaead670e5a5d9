package com.caravel.adrollup.serving.build;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;

/** Reusable scratch space for dense rows. Not thread-safe. */
final class DenseBuffer {
  private final ScratchSpace scratch;
  private Rows space;

  DenseBuffer(ScratchSpace scratch, int stride) {
    this.scratch = scratch;
    space = new Rows(MemorySegment.NULL, stride, 0);
  }

  /**
   * Returns space for {@code rowCount} rows, of which the first {@code keptCount} are unchanged.
   */
  Rows reserveRows(long rowCount, long keptCount) throws IOException {
    if (space.count() < rowCount) {
      Rows previous = space;
      space =
          Rows.allocateRows(
              scratch, space.stride(), rowCount + (keptCount > 0 ? rowCount : rowCount / 8));
      space.words().copyFrom(previous.sliceRows(0, keptCount).words());
      if (previous.count() > 0) {
        scratch.freeBytes(previous.words());
      }
    }
    return space.sliceRows(0, rowCount);
  }

  /** Returns a copy of {@code source}. */
  Rows loadRows(RowSet source) throws IOException {
    Rows rows = reserveRows(source.count(), 0);
    AtomicLong start = new AtomicLong();
    source.visitChunks(
        chunk ->
            rows.sliceRows(start.getAndAdd(chunk.count()), rows.count())
                .words()
                .copyFrom(chunk.words()));
    return rows;
  }
}
