package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.table.Axis;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Numbers all rollups that a table can have. An id is the mixed-radix number of the depths, so a
 * rollup's id exceeds those of the others that it covers. Immutable.
 *
 * <p>If there are daily rollups, they have the <i>regular</i> ids, and the same rollups by quarter
 * hour follow. Declared axes share one digit, so a rollup has at most one of them, and the base has
 * a further id.
 */
final class RollupLattice {
  /**
   * Dashboards read few axes, and mostly the first dimension of a hierarchy. Other reports read
   * any. The dashboards' weight exceeds their share of the reports, since they must be ten times as
   * fast.
   */
  private static final double DASHBOARD_SHARE = 0.95;

  private static final int MAX_DASHBOARD_AXIS_COUNT = 3;

  private static final double DASHBOARD_LEADING_DIMENSION_SHARE = 0.22;
  private static final double DASHBOARD_DIMENSION_SHARE = 0.08;
  private static final double AD_HOC_DIMENSION_SHARE = 0.33;

  /** The reads of a table that divide a day. A fifth of dashboards do, but each reads few days. */
  private static final double INTRADAY_SHARE = 0.15;

  /** Those of ad hoc reports, which mostly have other zones: any with a key of days or less. */
  private static final double AD_HOC_INTRADAY_SHARE = 0.6;

  /**
   * The built-in dimensions that a rollup may combine with a declared one. The base is cut by ads
   * first, so a filter on a creative reads little of it.
   */
  private static final Set<Dimension> DECLARED_COMPANIONS =
      Set.of(
          Dimension.CAMPAIGN,
          Dimension.COUNTRY,
          Dimension.DEVICE,
          Dimension.OS,
          Dimension.BROWSER,
          Dimension.AD_FORMAT);

  final int size;
  final int regularSize;

  /** The declared axes follow these. */
  final int builtInAxisCount;

  /** By axis, the greatest depth of a regular id. */
  final int[] maxDepths;

  /** What one more column of each axis adds to an id. */
  final int[] steps;

  /** By id, the depth of each axis. */
  final int[][] depths;

  /** By id, the ids that it covers, ascending. */
  final int[][] coveredIds;

  /** How often a report needs exactly each rollup. It is 0 for those that may not be built. */
  final double[] reportShares;

  private final List<AxisCodes> axes;

  /** Creates a lattice of only the base. A whole one would take most of a small table's build. */
  RollupLattice(List<AxisCodes> axes) {
    this.axes = axes;
    size = 1;
    regularSize = 1;
    builtInAxisCount = 0;
    steps = new int[axes.size()];
    maxDepths = new int[axes.size()];
    depths = new int[][] {axes.stream().mapToInt(AxisCodes::getDepth).toArray()};
    coveredIds = new int[][] {{0}};
    reportShares = new double[1];
  }

  /**
   * Reports that read nothing of {@code requiredAxis}, unless it is -1, use other tables.
   *
   * @param hasLocalDays false for a section whose zone is unknown. Daily rollups would only take
   *     the space of those that its dashboards read.
   */
  RollupLattice(
      List<Axis> definitions, List<AxisCodes> axes, int requiredAxis, boolean hasLocalDays) {
    this.axes = axes;
    builtInAxisCount = (int) definitions.stream().filter(axis -> !axis.isDeclared()).count();
    int declaredCount = axes.size() - builtInAxisCount;
    steps = new int[axes.size()];
    maxDepths = new int[axes.size()];
    int builtInSize = 1;
    for (int axis = 0; axis < builtInAxisCount; axis++) {
      List<Dimension> dimensions = definitions.get(axis).dimensions();
      maxDepths[axis] =
          declaredCount == 0
              ? dimensions.size()
              : (int) dimensions.stream().takeWhile(DECLARED_COMPANIONS::contains).count();
      steps[axis] = builtInSize;
      builtInSize *= maxDepths[axis] + 1;
    }
    for (int index = 0; index < declaredCount; index++) {
      maxDepths[builtInAxisCount + index] = 1;
      steps[builtInAxisCount + index] = (index + 1) * builtInSize;
    }
    regularSize = (declaredCount + 1) * builtInSize;
    size = declaredCount > 0 ? 2 * regularSize + 1 : hasLocalDays ? 2 * regularSize : regularSize;
    depths = new int[size][steps.length];
    coveredIds = new int[size][];
    reportShares = new double[size];
    List<Integer> fullDepths = axes.stream().map(AxisCodes::getDepth).toList();
    for (int id = 0; id < regularSize; id++) {
      for (int axis = 0; axis < steps.length; axis++) {
        depths[id][axis] =
            axis < builtInAxisCount
                ? id / steps[axis] % (maxDepths[axis] + 1)
                : id - id % builtInSize == steps[axis] ? 1 : 0;
      }
      coveredIds[id] = listCoveredIds(depths[id]);
      if ((requiredAxis < 0 || depths[id][requiredAxis] > 0)
          && (declaredCount == 0 || id >= builtInSize)) {
        int[] required = Arrays.copyOf(depths[id], builtInAxisCount);
        double dashboardShare =
            (countAxes(id) <= MAX_DASHBOARD_AXIS_COUNT ? DASHBOARD_SHARE : 0)
                * computeShare(
                    required,
                    fullDepths,
                    DASHBOARD_LEADING_DIMENSION_SHARE,
                    DASHBOARD_DIMENSION_SHARE);
        double adHocShare =
            (1 - DASHBOARD_SHARE)
                * computeShare(
                    required, fullDepths, AD_HOC_DIMENSION_SHARE, AD_HOC_DIMENSION_SHARE);
        reportShares[id] = dashboardShare + adHocShare;
        if (isDaily(id)) {
          reportShares[regularSize + id] =
              INTRADAY_SHARE * dashboardShare + AD_HOC_INTRADAY_SHARE * adHocShare;
        }
      }
    }
    for (int id = 0; isDaily(id); id++) {
      depths[regularSize + id] = depths[id];
      coveredIds[regularSize + id] =
          IntStream.concat(
                  Arrays.stream(coveredIds[id]),
                  Arrays.stream(coveredIds[id]).map(covered -> regularSize + covered))
              .toArray();
    }
    Arrays.setAll(depths[getBaseId()], fullDepths::get);
    coveredIds[getBaseId()] = IntStream.range(0, size).toArray();
  }

  private int[] listCoveredIds(int[] rollupDepths) {
    int[] covered = {0};
    for (int axis = 0; axis < steps.length; axis++) {
      int length = covered.length;
      covered = Arrays.copyOf(covered, length * (rollupDepths[axis] + 1));
      for (int index = length; index < covered.length; index++) {
        covered[index] = covered[index - length] + steps[axis];
      }
    }
    return covered;
  }

  boolean isDaily(int id) {
    return id < regularSize && size > regularSize;
  }

  int getBaseId() {
    return size - 1;
  }

  /** Returns whether a rollup has only publishers or placements, and several campaigns. */
  boolean isInventoryByCampaign(int id) {
    return id != getBaseId()
        && countAxes(id) == 2
        && axes.getFirst().firstDimension == Dimension.PUBLISHER
        && axes.get(1).firstDimension == Dimension.CAMPAIGN
        && depths[id][0] > 0
        && depths[id][1] == 1
        && axes.get(1).countCodes(1) > 1;
  }

  /** Counts the axes on which a rollup's keys can differ. */
  int countAxes(int id) {
    int count = 0;
    for (int axis = 0; axis < axes.size(); axis++) {
      count += axes.get(axis).countCodes(depths[id][axis]) > 1 ? 1 : 0;
    }
    return count;
  }

  List<Integer> listDepths(int id) {
    return Arrays.stream(depths[id]).boxed().toList();
  }

  boolean coversRollup(int id, int otherId) {
    return Arrays.binarySearch(coveredIds[id], otherId) >= 0;
  }

  /** Returns how likely a report that reads dimensions independently needs just those depths. */
  private static double computeShare(
      int[] required, List<Integer> fullDepths, double leadingShare, double otherShare) {
    double probability = 1;
    for (int axis = 0; axis < required.length; axis++) {
      for (int depth = Math.max(1, required[axis]); depth <= fullDepths.get(axis); depth++) {
        double share = depth == 1 && fullDepths.get(axis) > 1 ? leadingShare : otherShare;
        probability *= depth == required[axis] ? share : 1 - share;
      }
    }
    return probability;
  }
}
