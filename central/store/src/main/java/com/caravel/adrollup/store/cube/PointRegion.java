package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.RowCondition;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The leaves that can have a row of some {@link RowCondition.Points}. A few hundred points have
 * values all over each axis, so that sets of values skip little, but they lie in few leaves.
 */
final class PointRegion implements Region {
  private static final int STRIDE = 2 * Cuboid.AXIS_COUNT;

  /** Testing a leaf against more points takes longer than reading it. */
  private static final int MAX_ROW_GROUP_POINT_COUNT = 256;

  /** For each point and axis, the lowest and the highest code that has its values. */
  private final int[] bounds;

  /** The offsets in bounds of the points that remain to be tested. */
  private final int[] offsets;

  private PointRegion(int[] bounds, int[] offsets) {
    this.bounds = bounds;
    this.offsets = offsets;
  }

  /** Returns a region of table that has the rows of points within cells. */
  static Region locatePoints(
      RowCondition.Points points, CubeTable table, BitSet cells, Adjustment adjustment) {
    if (table.rowCount() < points.minTableRowCount()) {
      return Constant.ALL;
    }
    int[] bounds = new int[STRIDE * points.pointCount()];
    Arrays.setAll(bounds, index -> index % 2 * Integer.MAX_VALUE);
    BitSet present = new BitSet();
    for (int cell = cells.nextSetBit(0); cell >= 0; cell = cells.nextSetBit(cell + 1)) {
      BitSet cellPoints = points.pointsByTimeMs().apply(adjustment.getTimeMs(table, cell));
      for (int point = cellPoints.nextSetBit(0);
          point >= 0;
          point = cellPoints.nextSetBit(point + 1)) {
        int offset = STRIDE * point + 2 * Cuboid.TIME_AXIS;
        bounds[offset] = present.get(point) ? bounds[offset] : cell;
        bounds[offset + 1] = cell;
      }
      present.or(cellPoints);
    }
    points.coordinates().forEach(coordinate -> narrowBounds(coordinate, table, bounds, present));
    return new PointRegion(bounds, present.stream().map(point -> STRIDE * point).toArray());
  }

  /**
   * Narrows bounds to the codes of coordinate, and clears from present the points that have none.
   */
  private static void narrowBounds(
      RowCondition.Coordinate coordinate, CubeTable table, int[] bounds, BitSet present) {
    int axis = table.findAxis(coordinate.dimension().getGroup());
    List<int[]> tuples = coordinate.tuplesByValue().apply(table.section().file().getDictionary());
    int[][] codesByValue = new int[tuples.size()][];
    for (int point = present.nextSetBit(0);
        point >= 0 && !tuples.isEmpty();
        point = present.nextSetBit(point + 1)) {
      int value = coordinate.valuesByPoint()[point];
      if (codesByValue[value] == null) {
        codesByValue[value] = table.getLevel(axis).findCodes(tuples.get(value));
      }
      int[] codes = codesByValue[value];
      if (codes.length == 0) {
        present.clear(point);
      } else {
        int offset = STRIDE * point + 2 * axis;
        bounds[offset] = Math.max(bounds[offset], codes[0]);
        bounds[offset + 1] = Math.min(bounds[offset + 1], codes[codes.length - 1]);
      }
    }
  }

  @Override
  public Region restrictTo(IndexPage entry) {
    int[] box = new int[STRIDE];
    for (int axis = 0; axis < Cuboid.AXIS_COUNT; axis++) {
      box[2 * axis] = entry.getLow(axis);
      box[2 * axis + 1] = entry.getHigh(axis);
    }
    int maxCount =
        entry.getHeight() == 0
            ? 0
            : entry.getHeight() == 1 ? MAX_ROW_GROUP_POINT_COUNT : Integer.MAX_VALUE;
    int[] remaining = new int[0];
    int count = 0;

    for (int offset : offsets) {
      if (intersectsBox(offset, box)) {
        if (count == maxCount || containsBox(offset, box)) {
          return Constant.ALL;
        }
        remaining = count < remaining.length ? remaining : Arrays.copyOf(remaining, 4 * count + 8);
        remaining[count++] = offset;
      }
    }
    return count == 0 ? Constant.NONE : new PointRegion(bounds, Arrays.copyOf(remaining, count));
  }

  /** Keeps all rows, since a leaf is selected or skipped as a whole. */
  @Override
  public void retainRows(LeafReader leaf, long[] mask) {}

  private boolean containsBox(int offset, int[] box) {
    int signs = 0;
    for (int index = 0; index < STRIDE; index += 2) {
      signs |=
          (box[index] - bounds[offset + index]) | (bounds[offset + index + 1] - box[index + 1]);
    }
    return signs >= 0;
  }

  private boolean intersectsBox(int offset, int[] box) {
    int signs = 0;
    for (int index = 0; index < STRIDE; index += 2) {
      signs |=
          (box[index + 1] - bounds[offset + index]) | (bounds[offset + index + 1] - box[index]);
    }
    return signs >= 0;
  }
}
