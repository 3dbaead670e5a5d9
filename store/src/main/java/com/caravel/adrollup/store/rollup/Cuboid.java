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
