package com.caravel.adrollup.serving.placement;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.store.SavedRange;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A slot's table of the rows of one UTC day that {@code saved} selects, or of several sealed days.
 * Keys are ordered by slot, number of days, first day and range.
 */
public record TableKey(TableSlot slot, long dayStartMs, SavedRange saved, int dayCount)
    implements Comparable<TableKey> {
  public static final long DAY_MS = Duration.ofDays(1).toMillis();

  private static final Comparator<TableKey> ORDER =
      Comparator.comparing(TableKey::slot)
          .thenComparingInt(TableKey::dayCount)
          .thenComparingLong(TableKey::dayStartMs)
          .thenComparing(TableKey::saved);

  public TableKey {
    Objects.requireNonNull(saved, "saved");
    if (dayCount < 1) {
      throw new IllegalArgumentException("dayCount=%d, expected at least 1".formatted(dayCount));
    }
  }

  public TableKey(TableSlot slot, long dayStartMs, SavedRange saved) {
    this(slot, dayStartMs, saved, 1);
  }

  /** Returns the key of the table of {@code dayCount} sealed days that has the day of timeMs. */
  public static TableKey createMultiDayKey(TableSlot slot, long timeMs, int dayCount) {
    return new TableKey(
        slot, timeMs - Math.floorMod(timeMs, dayCount * DAY_MS), SavedRange.SEALED, dayCount);
  }

  @JsonIgnore
  public boolean isMultiDay() {
    return dayCount > 1;
  }

  /** Returns the starts of its days. */
  public LongStream streamDays() {
    return LongStream.range(0, dayCount).map(index -> dayStartMs + index * DAY_MS);
  }

  /** Creates the key of a sealed day's table. */
  public TableKey(TableSlot slot, long dayStartMs) {
    this(slot, dayStartMs, SavedRange.SEALED);
  }

  /** Returns a key that precedes those of the slot's one-day tables from {@code dayStartMs} on. */
  public static TableKey createLowerBound(TableSlot slot, long dayStartMs) {
    return new TableKey(slot, dayStartMs, new SavedRange(SavedRange.START_MS, SavedRange.START_MS));
  }

  /** Returns the specification of a table that has {@code declaredDimensions} too. */
  public TableSpec toSpec(List<Dimension> declaredDimensions) {
    return new TableSpec(
        slot.toFamilyName(),
        dayStartMs,
        dayStartMs + dayCount * DAY_MS,
        Stream.concat(slot.listDimensions().stream(), declaredDimensions.stream()).toList(),
        slot.toPartition());
  }

  @Override
  public int compareTo(TableKey other) {
    return ORDER.compare(this, other);
  }
}
