package com.caravel.adrollup.store.rollup;

import static com.caravel.adrollup.model.event.Dimension.CAMPAIGN;
import static com.caravel.adrollup.model.event.Dimension.COUNTRY;
import static com.caravel.adrollup.model.event.Dimension.DEVICE;
import static com.caravel.adrollup.model.event.Dimension.PUBLISHER;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import java.util.List;

/**
 * A set of dimensions to roll up by.
 *
 * @param minEventsPerCell the mean number of an advertiser's events per time cell below which this
 *     rollup is unlikely to be small enough, so that it is not attempted
 */
record Cuboid(int dimensionMask, long minEventsPerCell) {
  private static final int AD = getMask(DimensionGroup.AD);
  private static final int INVENTORY = getMask(DimensionGroup.INVENTORY);
  private static final int GEO = getMask(DimensionGroup.GEO);
  private static final int CLIENT = getMask(DimensionGroup.CLIENT);

  /** The candidate rollups. Each follows its supersets, from which it can be built. */
  static final List<Cuboid> LATTICE =
      List.of(
          new Cuboid(getMask(CAMPAIGN) | getMask(PUBLISHER), 3_000_000),
          new Cuboid(getMask(PUBLISHER) | getMask(COUNTRY), 2_000_000),
          new Cuboid(AD | CLIENT, 400_000),
          new Cuboid(AD | getMask(COUNTRY), 300_000),
          new Cuboid(GEO | CLIENT, 300_000),
          new Cuboid(getMask(CAMPAIGN) | GEO, 300_000),
          new Cuboid(INVENTORY, 600_000),
          new Cuboid(getMask(PUBLISHER), 100_000),
          new Cuboid(AD | getMask(DEVICE), 30_000),
          new Cuboid(getMask(CAMPAIGN) | CLIENT, 30_000),
          new Cuboid(getMask(CAMPAIGN) | getMask(COUNTRY), 20_000),
          new Cuboid(getMask(COUNTRY) | CLIENT, 20_000),
          new Cuboid(AD, 8),
          new Cuboid(GEO, 4000),
          new Cuboid(CLIENT, 400),
          new Cuboid(getMask(CAMPAIGN), 4),
          new Cuboid(getMask(COUNTRY), 100),
          new Cuboid(getMask(DEVICE), 16),
          new Cuboid(0, 3));

  private static int getMask(DimensionGroup group) {
    return DimensionMask.createMask(group.getDimensions());
  }

  private static int getMask(Dimension dimension) {
    return DimensionMask.createMask(List.of(dimension));
  }
}
