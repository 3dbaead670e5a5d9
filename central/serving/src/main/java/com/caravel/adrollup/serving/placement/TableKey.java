package com.caravel.adrollup.serving.placement;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.store.SavedRange;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A slot's table of the rows of one UTC day that {@code saved} selects. Keys are ordered by their
 * fields.
 */
public record TableKey(TableSlot slot, long dayStartMs, SavedRange saved)
    implements Comparable<TableKey> {
  public static final long DAY_MS = Duration.ofDays(1).toMillis();

  private static final Comparator<TableKey> ORDER =
      Comparator.comparing(TableKey::slot)
          .thenComparingLong(TableKey::dayStartMs)
          .thenComparing(TableKey::saved);

  public TableKey {
    Objects.requireNonNull(saved, "saved");
  }

  /** Creates the key of a sealed day's table. */
  public TableKey(TableSlot slot, long dayStartMs) {
    this(slot, dayStartMs, SavedRange.SEALED);
  }

  /** Returns a key that precedes those of all the slot's tables from {@code dayStartMs} on. */
  public static TableKey createLowerBound(TableSlot slot, long dayStartMs) {
    return new TableKey(slot, dayStartMs, new SavedRange(SavedRange.START_MS, SavedRange.START_MS));
  }

  /** Returns the specification of a table that has {@code declaredDimensions} too. */
  public TableSpec toSpec(List<Dimension> declaredDimensions) {
    return new TableSpec(
        slot.toFamilyName(),
        dayStartMs,
        dayStartMs + DAY_MS,
        Stream.concat(slot.listDimensions().stream(), declaredDimensions.stream()).toList(),
        slot.toPartition());
  }

  @Override
  public int compareTo(TableKey other) {
    return ORDER.compare(this, other);
  }
}
