package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.serving.dictionary.ColumnValues;
import com.caravel.adrollup.serving.dictionary.Projection;
import com.caravel.adrollup.serving.dictionary.RangeExtrema;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How a report's groups are coded. Each axis with a key of {@code group_by} is a <i>component</i>,
 * whose code is a class of the {@link Projection} on those keys. The last component is the time,
 * even without a time key. Immutable.
 */
final class GroupKeys {
  /** The axis of each component. */
  final int[] axes;

  final Projection[] projections;

  /** The column and the component of each key of {@code group_by}. */
  final QueryAxes.Column[] columns;

  final int[] components;

  /** By component, the indexes into {@code group_by} of its keys, in the order of their columns. */
  final int[][] keyIndexes;

  GroupKeys(List<GroupKey> groupBy, QueryAxes queryAxes) {
    columns = groupBy.stream().map(queryAxes::findColumn).toArray(QueryAxes.Column[]::new);
    axes =
        IntStream.concat(
                Arrays.stream(columns)
                    .mapToInt(QueryAxes.Column::axis)
                    .filter(axis -> axis != QueryAxes.TIME)
                    .distinct()
                    .sorted(),
                IntStream.of(QueryAxes.TIME))
            .toArray();
    projections = new Projection[axes.length];
    components = new int[columns.length];
    keyIndexes = new int[axes.length][];
    for (int component = 0; component < axes.length; component++) {
      int axis = axes[component];
      List<Integer> keys =
          IntStream.range(0, columns.length)
              .filter(key -> columns[key].axis() == axis)
              .boxed()
              .sorted(Comparator.comparingInt(key -> columns[key].index()))
              .toList();
      keyIndexes[component] = keys.stream().mapToInt(key -> key).toArray();
      projections[component] =
          queryAxes
              .getDictionary(axis)
              .getProjection(keys.stream().map(key -> columns[key].index()).toList());
      for (int key : keys) {
        components[key] = component;
      }
    }
  }

  int getComponentCount() {
    return axes.length;
  }

  int getTimeComponent() {
    return axes.length - 1;
  }

  /** Returns the rank of a key's value in a class of its component. */
  int getRank(int keyIndex, int classIndex) {
    return columns[keyIndex].values()
        .getRanksByCode()[projections[components[keyIndex]].getCode(classIndex)];
  }

  /** Returns an upper bound of the number of groups. */
  double countCombinations() {
    return Arrays.stream(projections)
        .mapToDouble(Projection::getClassCount)
        .reduce(1, (left, right) -> left * right);
  }

  /** Returns, for each component, the lowest class and the highest within {@code bounds}. */
  int[] computeClassBounds(int[] bounds) {
    int[] classBounds = new int[2 * axes.length];
    for (int component = 0; component < axes.length; component++) {
      RangeExtrema extrema = projections[component].getExtrema();
      int axis = axes[component];
      classBounds[2 * component] = extrema.findMinimum(bounds[2 * axis], bounds[2 * axis + 1]);
      classBounds[2 * component + 1] = extrema.findMaximum(bounds[2 * axis], bounds[2 * axis + 1]);
    }
    return classBounds;
  }

  /** Returns the most combinations of the stored axes' tuples that pass the filter in one group. */
  double countMaxTuples(QueryAxes queryAxes, KeyFilter.Junction filter) {
    double product = 1;
    for (int axis = QueryAxes.FIRST_STORED; axis < queryAxes.getAxisCount(); axis++) {
      int codeCount = queryAxes.getDictionary(axis).getCodeCount();
      int component = Arrays.binarySearch(axes, 0, getTimeComponent(), axis);
      if (component >= 0 && projections[component].getClassCount() == codeCount) {
        continue;
      }
      int[] counts = new int[component < 0 ? 1 : projections[component].getClassCount()];
      KeyFilter.CodeSet set = filter.findSet(axis);
      for (int code = 0; code < codeCount; code++) {
        if (set == null || set.containsCode(code)) {
          counts[component < 0 ? 0 : projections[component].getClassesByCode()[code]]++;
        }
      }
      product *= Arrays.stream(counts).max().orElse(1);
    }
    return product;
  }

  /**
   * Returns, by component, the class of each of {@code rows}, which start with these keys. The
   * first component has -1 for a row with a value or combination that no table has.
   */
  int[][] findClasses(PartialResult rows) {
    int[][] classes = new int[axes.length][rows.getRowCount()];
    for (int component = 0; component < axes.length; component++) {
      int[][] ranks = new int[keyIndexes[component].length][];
      for (int index = 0; index < ranks.length; index++) {
        ranks[index] =
            columns[keyIndexes[component][index]]
                .values()
                .findRanks(rows, keyIndexes[component][index]);
      }
      int[] rowRanks = new int[ranks.length];
      for (int row = 0; row < rows.getRowCount(); row++) {
        for (int index = 0; index < ranks.length; index++) {
          rowRanks[index] = ranks[index][row];
        }
        classes[component][row] = projections[component].findClass(rowRanks);
        classes[0][row] = classes[component][row] < 0 ? -1 : classes[0][row];
      }
    }
    return classes;
  }

  /** Returns the sum of the terms of the {@link GroupHash} that a component's code has. */
  int sumHashTerms(int component, int code) {
    int sum = 0;
    for (int keyIndex : keyIndexes[component]) {
      ColumnValues values = columns[keyIndex].values();
      sum += values.getHashes()[values.getRanksByCode()[code]] * GroupHash.getMultiplier(keyIndex);
    }
    return sum;
  }
}
