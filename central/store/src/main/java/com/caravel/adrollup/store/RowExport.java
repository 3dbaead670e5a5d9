package com.caravel.adrollup.store;

import com.caravel.adrollup.model.batch.EventBatch;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over stored rows, ordered by UTC day, advertiser and event time. It is valid while its
 * snapshot is open. One worker at a time may use it.
 */
public interface RowExport {
  /**
   * Returns the next 1 to maxRowCount rows, at most about 16 MB, or null after the last row. With a
   * {@link RowFilter}, a call examines a bounded number of rows, so a batch may be empty.
   */
  @Nullable EventBatch readBatch(int maxRowCount);
}
