package com.caravel.adrollup.store.cube;

import java.util.stream.IntStream;

/** The inclusive range of codes on each axis that a node of a k-d tree stands for. Immutable. */
final class Box {
  static final Box UNBOUNDED =
      new Box(
          new int[Cuboid.AXIS_COUNT],
          IntStream.range(0, Cuboid.AXIS_COUNT).map(_ -> Integer.MAX_VALUE).toArray(),
          IntStream.range(0, Cuboid.AXIS_COUNT).mapToDouble(_ -> 1).toArray());

  /**
   * The relative number of splits on each axis. Splitting an axis pays until a filter's own rows
   * outnumber the others in their leaves, which happens early where dimensions have few values.
   */
  private static final double[] SPLIT_WEIGHTS = {1, 1.05, 0.75, 0.5, 0.8};

  private final int[] lows;
  private final int[] highs;

  /** For each axis, the product of the shares of rows that its splits have kept. */
  private final double[] shares;

  /**
   * Divides a box into the codes of axis below pivot, which have lowerShare of its rows, and the
   * rest.
   */
  record Split(int axis, int pivot, double lowerShare) {}

  private Box(int[] lows, int[] highs, double[] shares) {
    this.lows = lows;
    this.highs = highs;
    this.shares = shares;
  }

  int getLow(int axis) {
    return lows[axis];
  }

  int getHigh(int axis) {
    return highs[axis];
  }

  double getShare(int axis) {
    return shares[axis];
  }

  boolean isRestricted(int axis) {
    return lows[axis] > 0 || highs[axis] < Integer.MAX_VALUE;
  }

  /**
   * Returns the axis that has been split least for its weight, except those in excludedMask, or -1.
   */
  int findWidestAxis(int excludedMask) {
    int widest = -1;
    double minDepth = Double.POSITIVE_INFINITY;
    for (int axis = Cuboid.TIME_AXIS; axis >= 0; axis--) {
      if ((excludedMask & (1 << axis)) == 0 && lows[axis] < highs[axis]) {
        double depth = -StrictMath.log(shares[axis]) / SPLIT_WEIGHTS[axis];
        widest = depth < minDepth ? axis : widest;
        minDepth = Math.min(minDepth, depth);
      }
    }
    return widest;
  }

  Box selectHalf(Split split, boolean isLower) {
    Box half = new Box(lows.clone(), highs.clone(), shares.clone());
    if (isLower) {
      half.highs[split.axis()] = split.pivot() - 1;
    } else {
      half.lows[split.axis()] = split.pivot();
    }
    half.shares[split.axis()] *= isLower ? split.lowerShare() : 1 - split.lowerShare();
    return half;
  }
}
