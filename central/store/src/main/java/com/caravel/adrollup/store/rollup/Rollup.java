package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.store.CellGrid;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.row.DimensionMask;
import com.caravel.adrollup.store.segment.TableScan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sums of one section's rows in one partition, by time cell and a set of dimensions. */
public record Rollup(int dimensionMask, CellGrid cells, TableScan rows) {
  public Grain grain() {
    return cells.grain();
  }

  /** Returns the smallest of rollups that has requiredMask and a grain in [minGrain, maxGrain]. */
  public static @Nullable Rollup findSmallest(
      List<Rollup> rollups, int requiredMask, Grain minGrain, Grain maxGrain) {
    Rollup smallest = null;
    for (Rollup rollup : rollups) {
      if (DimensionMask.containsAll(rollup.dimensionMask, requiredMask)
          && rollup.grain().compareTo(minGrain) >= 0
          && rollup.grain().compareTo(maxGrain) <= 0
          && (smallest == null || rollup.rows.getRowCount() < smallest.rows.getRowCount())) {
        smallest = rollup;
      }
    }
    return smallest;
  }
}
