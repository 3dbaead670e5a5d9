package com.caravel.adrollup.serving.table;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.Grain;
import java.util.List;

/**
 * What a serving table holds: the events of some advertisers in a span of time and one partition,
 * summed by quarter hour, event type and {@code dimensions}.
 *
 * @param family names the tables that reports read together, such as all spans of the same
 *     advertisers. They share cached dictionaries, so the name affects only speed and memory.
 * @param fromMs the inclusive start of the span, on a quarter hour
 * @param toMs the exclusive end of the span, on a quarter hour
 * @param dimensions includes the advertiser, and with each dimension those before it in its
 *     hierarchy: campaign, ad group, creative; publisher, placement; country, region
 */
public record TableSpec(
    String family, long fromMs, long toMs, List<Dimension> dimensions, TablePartition partition) {
  /** The width of a time cell. */
  public static final long CELL_MS = Grain.QUARTER_HOUR.getWidthMs();

  /** A span has at most 32 days. */
  public static final int MAX_CELL_COUNT = 32 * 96;

  public TableSpec {
    dimensions = List.copyOf(dimensions);
    if (fromMs % CELL_MS != 0
        || toMs % CELL_MS != 0
        || toMs <= fromMs
        || toMs - fromMs > MAX_CELL_COUNT * CELL_MS) {
      throw new IllegalArgumentException(
          "Expected 1 to %d whole quarter hours from fromMs=%d to toMs=%d"
              .formatted(MAX_CELL_COUNT, fromMs, toMs));
    }
    if (!dimensions.contains(Dimension.ADVERTISER)) {
      throw new IllegalArgumentException(
          "dimensions=%s lacks the advertiser".formatted(dimensions));
    }
  }

  public TableSpec omitDimensions(List<Dimension> omitted) {
    return new TableSpec(
        family,
        fromMs,
        toMs,
        dimensions.stream().filter(dimension -> !omitted.contains(dimension)).toList(),
        partition);
  }

  public int countCells() {
    return (int) ((toMs - fromMs) / CELL_MS);
  }
}
