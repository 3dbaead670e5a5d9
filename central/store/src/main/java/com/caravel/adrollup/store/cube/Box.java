package com.caravel.adrollup.store.cube;

import java.util.stream.IntStream;

/** The inclusive range of codes on each axis that a node of a k-d tree stands for. Immutable. */
final class Box {
  static final Box UNBOUNDED =
      new Box(
          new int[Cuboid.AXIS_COUNT],
          IntStream.range(0, Cuboid.AXIS_COUNT).map(_ -> Integer.MAX_VALUE).toArray(),
          IntStream.range(0, Cuboid.AXIS_COUNT).mapToDouble(_ -> 1).toArray());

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

  /** Returns the axis that has been split least, except those in excludedMask, or -1. */
  int findWidestAxis(int excludedMask) {
    int widest = -1;
    for (int axis = Cuboid.TIME_AXIS; axis >= 0; axis--) {
      if ((excludedMask & (1 << axis)) == 0
          && lows[axis] < highs[axis]
          && (widest < 0 || shares[axis] > shares[widest])) {
        widest = axis;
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
