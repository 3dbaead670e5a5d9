package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.table.Leaf;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.serving.table.TupleList;
import com.caravel.adrollup.store.AdvertiserZones;

/**
 * The resources of one build, and the sizes of a table's parts. They never affect reports' results.
 *
 * @param bytesPerEvent the size of a section's rollups besides its base. A section may take half as
 *     much again, up to 4 MB.
 * @param maxRowBytes the native memory for rows; more rows go to mapped temporary files
 * @param maxDictionaryBytes the encoded size of the distinct tuples of all axes. The build takes
 *     about six times as much heap.
 * @param tileKeyCount about the most keys of a tile
 * @param leafKeyCount the most keys of a leaf
 * @param minRollupEntryCount a section with fewer entries has only the rollup with all dimensions
 * @param zones those whose days the daily rollups follow
 */
public record BuildLimits(
    double bytesPerEvent,
    long maxRowBytes,
    int maxDictionaryBytes,
    int tileKeyCount,
    int leafKeyCount,
    int minRollupEntryCount,
    AdvertiserZones zones) {
  public static final BuildLimits DEFAULT =
      new BuildLimits(8, 512L << 20, 128 << 20, 8192, Leaf.MAX_KEY_COUNT, 512, AdvertiserZones.UTC);

  private static final long MAX_DENSE_BYTES = 80 << 20;
  private static final int DENSE_COPY_COUNT = 5;
  private static final int DECLARED_ENTRY_FACTOR = 8;
  private static final double MIN_DECLARED_BYTES_PER_EVENT = 3;
  private static final double BYTES_PER_EVENT_AND_DECLARED_DIMENSION = 0.5;

  public BuildLimits {
    if (maxDictionaryBytes > TupleList.MAX_BYTES || leafKeyCount > Leaf.MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "Expected maxDictionaryBytes=%d <= %d and leafKeyCount=%d <= %d"
              .formatted(
                  maxDictionaryBytes, TupleList.MAX_BYTES, leafKeyCount, Leaf.MAX_KEY_COUNT));
    }
  }

  /** Returns the {@link #bytesPerEvent} of a table with declared dimensions. */
  public static double computeDeclaredBytesPerEvent(TableSpec spec) {
    long dimensionCount = spec.dimensions().stream().filter(Dimension::isDeclared).count();
    return MIN_DECLARED_BYTES_PER_EVENT
        + BYTES_PER_EVENT_AND_DECLARED_DIMENSION * (double) dimensionCount;
  }

  /** Choosing among the rollups of declared dimensions takes longer, so it needs more entries. */
  long getMinRollupEntryCount(TableSpec spec) {
    return (long) minRollupEntryCount
        * (spec.dimensions().stream().anyMatch(Dimension::isDeclared) ? DECLARED_ENTRY_FACTOR : 1);
  }

  /** Returns the most rows of {@code stride} words that are summed in one piece. */
  long getMaxDenseRowCount(int stride) {
    return Math.min(MAX_DENSE_BYTES, maxRowBytes / DENSE_COPY_COUNT) / Long.BYTES / stride;
  }

  public BuildLimits withBytesPerEvent(double newBytesPerEvent) {
    return new BuildLimits(
        newBytesPerEvent,
        maxRowBytes,
        maxDictionaryBytes,
        tileKeyCount,
        leafKeyCount,
        minRollupEntryCount,
        zones);
  }

  public BuildLimits withZones(AdvertiserZones newZones) {
    return new BuildLimits(
        bytesPerEvent,
        maxRowBytes,
        maxDictionaryBytes,
        tileKeyCount,
        leafKeyCount,
        minRollupEntryCount,
        newZones);
  }

  public BuildLimits withMemory(long newMaxRowBytes, int newMaxDictionaryBytes) {
    return new BuildLimits(
        bytesPerEvent,
        newMaxRowBytes,
        newMaxDictionaryBytes,
        tileKeyCount,
        leafKeyCount,
        minRollupEntryCount,
        zones);
  }
}
