package com.caravel.adrollup.serving.table;

import com.caravel.adrollup.store.CellGrid;
import com.caravel.adrollup.store.Grain;

/**
 * The times at which a rollup's entries start: each quarter hour, or only the midnights of UTC and
 * of one other zone.
 *
 * @param midnightQuarter the quarter hour of a UTC day in which that zone's day starts, or -1
 */
public record TimeGrid(int midnightQuarter) {
  public static final TimeGrid QUARTER_HOURS = new TimeGrid(-1);

  public boolean isDaily() {
    return midnightQuarter >= 0;
  }

  /** Returns whether entries of this grid can be summed to those of {@code other}. */
  public boolean coversGrid(TimeGrid other) {
    return !isDaily() || equals(other);
  }

  /** Returns the cell of {@code spec} whose entry has the events of {@code cell}. */
  public int findEntryCell(TableSpec spec, int cell) {
    if (!isDaily()) {
      return cell;
    }
    long startMs =
        new CellGrid(Grain.DAY, midnightQuarter)
            .getCellStart(spec.fromMs() + cell * TableSpec.CELL_MS);
    return (int) Math.max(0, (startMs - spec.fromMs()) / TableSpec.CELL_MS);
  }

  /** Returns whether no entry has events on both sides of the start of {@code cell}. */
  public boolean hasBoundary(TableSpec spec, int cell) {
    return cell == spec.countCells() || findEntryCell(spec, cell) == cell;
  }
}
