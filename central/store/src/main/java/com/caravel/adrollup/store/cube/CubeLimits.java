package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.column.PackedColumn;

/**
 * The sizes that decide which tables a section gets. All but the memory limits scale with
 * minSectionRows, so that tests reach every path with few rows.
 *
 * @param minSectionRows the size of a section below which it has no tables; 256 by default
 * @param taskMemoryBytes the heap that one thread of a build may use
 * @param levelMemoryBytes the heap for the {@link LevelCodes} of a build, beyond which they spill
 */
public record CubeLimits(int minSectionRows, long taskMemoryBytes, long levelMemoryBytes) {
  int getMaxLeafRows() {
    return Math.clamp(4L * minSectionRows, 8, PackedColumn.MAX_VALUE_COUNT);
  }

  /** Returns the size of a table below which only billing's rollups are derived from it. */
  long getMinParentRows() {
    return 32L * minSectionRows;
  }

  /**
   * Returns the size of a section from which it gets {@link Cuboid#BASE}. Raw rows serve smaller
   * ones.
   */
  long getMinBaseRows() {
    return 32L * minSectionRows * minSectionRows;
  }

  /** Returns the most rows of one table that a task holds. Its rollups may take as much again. */
  int getMaxTaskRows(RowLayout layout) {
    return Math.clamp(
        Math.min(taskMemoryBytes / CubeRows.getBytesPerRow(layout) * 2 / 3, 2 * getMinBaseRows()),
        256,
        1 << 23);
  }
}
