package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Measure;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The stored rollups of one advertiser in one file, and the raw rows that each of them sums.
 *
 * @param fileName names an immutable file
 * @param measures include all that are not 0 in some raw row
 * @param structureCheck describes a fault in what plans rely on to skip rows, which sums cannot
 *     show. It reads the rows.
 */
public record RollupSet(
    String fileName,
    long advertiser,
    List<Measure> measures,
    List<Scan> rawScans,
    List<Cells> rollups,
    Supplier<Optional<String>> structureCheck) {
  /**
   * One rollup.
   *
   * @param typeCode the event type that it sums, or -1 for all
   * @param cellStartsMs the starts of all time cells of its UTC day, which are whole quarter hours
   */
  public record Cells(
      List<Dimension> dimensions, int typeCode, List<Long> cellStartsMs, List<Scan> scans) {
    public long countRows() {
      return scans.stream().mapToLong(Scan::getRowCount).sum();
    }

    /** Returns whether other can be computed from this rollup. */
    public boolean coversRollup(Cells other) {
      return typeCode == other.typeCode
          && dimensions.containsAll(other.dimensions)
          && cellStartsMs.containsAll(other.cellStartsMs);
    }
  }
}
