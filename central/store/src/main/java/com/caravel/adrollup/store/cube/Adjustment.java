package com.caravel.adrollup.store.cube;

import org.jspecify.annotations.Nullable;

/**
 * How a plan uses a table's rows in a difference of two scans.
 *
 * @param timeMs if not null, the time under which all rows are reported
 */
record Adjustment(boolean isSubtracted, @Nullable Long timeMs) {
  static final Adjustment NONE = new Adjustment(false, null);

  Adjustment negate() {
    return new Adjustment(!isSubtracted, timeMs);
  }

  long getTimeMs(CubeTable table, int cell) {
    return timeMs == null ? table.getCellStartMs(cell) : timeMs;
  }
}
