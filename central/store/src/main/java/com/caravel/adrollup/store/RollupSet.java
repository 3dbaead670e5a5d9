package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.Dimension;
import java.util.List;

/**
 * The stored rollups of one advertiser in one file, and the raw rows that each of them sums.
 *
 * @param fileName names an immutable file
 */
public record RollupSet(
    String fileName, long advertiser, List<Scan> rawScans, List<Cells> rollups) {
  /** One rollup, whose time cells are aligned to multiples of cellWidthMs. */
  public record Cells(List<Dimension> dimensions, long cellWidthMs, Scan scan) {}
}
