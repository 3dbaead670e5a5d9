package com.caravel.adrollup.serving.build;

import java.io.IOException;

/** Rows of a {@link RowLayout} in scratch space: dense {@link Rows}, or too many for those. */
sealed interface RowSet permits Rows, PackedRows {
  long count();

  /** Returns the number of parts that a {@link ColumnBatch} can load. */
  int countBatches();

  /** Passes consecutive ranges of the rows to {@code visitor}. Only packed rows pass copies. */
  void visitChunks(ChunkVisitor visitor) throws IOException;

  /** Receives rows that are valid only during the call. */
  interface ChunkVisitor {
    void visitChunk(Rows chunk) throws IOException;
  }

  /** Tests one row of a batch. */
  interface RowPredicate {
    boolean acceptsRow(long[][] columns, int row);
  }
}
