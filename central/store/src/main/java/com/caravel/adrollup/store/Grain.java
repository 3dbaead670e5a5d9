package com.caravel.adrollup.store;

import java.time.Duration;
import java.util.List;

/** A width of UTC-aligned time cells. Constants ascend, and each width divides the next. */
public enum Grain {
  QUARTER_HOUR(0, Duration.ofMinutes(15)),
  HOUR(1, Duration.ofHours(1)),
  DAY(2, Duration.ofDays(1));

  /** All grains, ordered by {@link #getIndex}. */
  public static final List<Grain> ALL = List.of(values());

  private final int index;
  private final long widthMs;

  Grain(int index, Duration width) {
    this.index = index;
    widthMs = width.toMillis();
  }

  /** Returns the number that stands for this grain in files. */
  public int getIndex() {
    return index;
  }

  public long getWidthMs() {
    return widthMs;
  }

  /** Returns the start of the cell that contains timeMs. */
  public long getCellStart(long timeMs) {
    return timeMs - Math.floorMod(timeMs, widthMs);
  }

  /** Returns the exclusive end of the cell that contains timeMs. */
  public long getCellEnd(long timeMs) {
    return getCellStart(timeMs) + widthMs;
  }
}
