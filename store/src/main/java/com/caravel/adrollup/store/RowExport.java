package com.caravel.adrollup.store;

import com.caravel.adrollup.model.batch.EventBatch;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over stored rows, ordered by UTC day, advertiser and event time. It is valid while its
 * snapshot is open. One worker at a time may use it.
 */
public interface RowExport {
  /** Returns the next 1 to maxRowCount rows, at most about 16 MB, or null after the last row. */
  @Nullable EventBatch readBatch(int maxRowCount);
}
