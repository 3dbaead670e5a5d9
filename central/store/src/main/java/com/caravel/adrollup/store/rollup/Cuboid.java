package com.caravel.adrollup.store.rollup;

import static com.caravel.adrollup.model.event.Dimension.AD_FORMAT;
import static com.caravel.adrollup.model.event.Dimension.CAMPAIGN;
import static com.caravel.adrollup.model.event.Dimension.COUNTRY;
import static com.caravel.adrollup.model.event.Dimension.DEVICE;
import static com.caravel.adrollup.model.event.Dimension.PUBLISHER;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.row.Grain;
import java.time.Duration;
import java.util.List;

/**
 * A set of dimensions to roll up by.
 *
 * @param minEventsPerCell the mean number of an advertiser's events per time cell below which this
 *     rollup is unlikely to be small enough, so that it is not attempted
 * @param finestGrain above a quarter hour for a wide rollup, which is only a few times smaller than
 *     its parent. It exists for advertisers whose raw rows take too long to scan
 */
public record Cuboid(int dimensionMask, long minEventsPerCell, Grain finestGrain) {
  private static final int AD = getMask(DimensionGroup.AD);
  private static final int INVENTORY = getMask(DimensionGroup.INVENTORY);
  private static final int GEO = getMask(DimensionGroup.GEO);
  private static final int CLIENT = getMask(DimensionGroup.CLIENT);

  /** A rollup that needs this many events per cell has cells that are worth sorting. */
  private static final long MIN_SORTED_EVENTS_PER_CELL = 5_000_000;

  /** A partition that spans less time will be merged again, so wide rollups wait for that. */
  private static final long MIN_WIDE_HOUR_SPAN_MS = Duration.ofHours(3).toMillis();

  private static final long MIN_WIDE_DAY_SPAN_MS = Duration.ofHours(12).toMillis();

  /** A month of fewer events than this a day is scanned raw within seconds. */
  private static final long MIN_WIDE_EVENTS_PER_DAY = 160_000_000;

  /** The candidate rollups. Each follows its supersets, from which it can be built. */
  public static final List<Cuboid> LATTICE =
      List.of(
          new Cuboid(AD | INVENTORY | getMask(COUNTRY) | CLIENT, 500_000_000, Grain.DAY),
          new Cuboid(AD | GEO | CLIENT, 20_000_000, Grain.HOUR),
          new Cuboid(AD | INVENTORY | getMask(AD_FORMAT), 20_000_000, Grain.HOUR),
          new Cuboid(INVENTORY | getMask(COUNTRY) | CLIENT, 20_000_000, Grain.HOUR),
          new Cuboid(INVENTORY | GEO | (CLIENT ^ getMask(AD_FORMAT)), 20_000_000, Grain.HOUR),
          new Cuboid(getMask(CAMPAIGN) | getMask(PUBLISHER), 10_000_000),
          new Cuboid(getMask(PUBLISHER) | getMask(COUNTRY), 10_000_000),
          new Cuboid(getMask(PUBLISHER) | getMask(DEVICE), 10_000_000),
          new Cuboid(GEO | CLIENT, 5_000_000),
          new Cuboid(AD | getMask(COUNTRY) | getMask(DEVICE), 5_000_000),
          new Cuboid(AD | CLIENT, 1_000_000),
          new Cuboid(getMask(CAMPAIGN) | GEO, 1_000_000),
          new Cuboid(INVENTORY, 1_000_000),
          new Cuboid(getMask(PUBLISHER), 50_000),
          new Cuboid(getMask(CAMPAIGN) | getMask(COUNTRY) | getMask(DEVICE), 30_000),
          new Cuboid(getMask(CAMPAIGN) | CLIENT, 30_000),
          new Cuboid(getMask(CAMPAIGN) | getMask(COUNTRY), 15_000),
          new Cuboid(GEO, 10_000),
          new Cuboid(AD, 100),
          new Cuboid(getMask(COUNTRY) | getMask(DEVICE), 1500),
          new Cuboid(CLIENT, 1000),
          new Cuboid(getMask(COUNTRY), 300),
          new Cuboid(getMask(DEVICE), 30),
          new Cuboid(getMask(CAMPAIGN), 10),
          new Cuboid(0, 5));

  Cuboid(int dimensionMask, long minEventsPerCell) {
    this(dimensionMask, minEventsPerCell, Grain.QUARTER_HOUR);
  }

  /** Returns whether to try this rollup at grain, for eventCount events within spanMs. */
  public boolean isExpectedToReduceRows(Grain grain, long eventCount, long spanMs) {
    if (grain.compareTo(finestGrain) < 0
        || eventCount < minEventsPerCell * Math.ceilDiv(spanMs, grain.getWidthMs())) {
      return false;
    }
    return !isWide()
        || (grain == Grain.DAY
            ? spanMs >= MIN_WIDE_DAY_SPAN_MS && eventCount >= MIN_WIDE_EVENTS_PER_DAY
            : spanMs >= MIN_WIDE_HOUR_SPAN_MS);
  }

  /**
   * Returns how many times smaller than its parent this rollup must be. Raw rows are cheaper to
   * scan than rollup rows, and costlier to roll up.
   */
  public int getMinReduction(boolean parentIsRaw) {
    return isWide() ? 2 : parentIsRaw ? 5 : 3;
  }

  /** Returns whether each time cell is in {@link ValueOrder}, and so may exceed the heap. */
  public boolean isSorted() {
    return minEventsPerCell >= MIN_SORTED_EVENTS_PER_CELL;
  }

  public boolean isWide() {
    return finestGrain != Grain.QUARTER_HOUR;
  }

  /** Returns whether billing reads this rollup, so that small advertisers need it too. */
  boolean servesBilling() {
    return DimensionMask.containsAll(getMask(CAMPAIGN), dimensionMask);
  }

  private static int getMask(DimensionGroup group) {
    return DimensionMask.createMask(group.getDimensions());
  }

  private static int getMask(Dimension dimension) {
    return DimensionMask.createMask(List.of(dimension));
  }
}
