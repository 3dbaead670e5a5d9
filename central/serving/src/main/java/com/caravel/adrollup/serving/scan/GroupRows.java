package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.LongColumn;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.serving.dictionary.ColumnValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;

/** A growable list of groups, with their classes and sums. Not thread-safe. */
final class GroupRows {
  private final ScanPlan plan;
  private final int componentCount;
  private final int stride;
  private int[] classes = new int[0];
  private long[] sums = new long[0];
  private int size;

  GroupRows(ScanPlan plan) {
    this.plan = plan;
    componentCount = plan.keys.getComponentCount();
    stride = plan.layout.stride;
  }

  int size() {
    return size;
  }

  void addGroup(int[] groupClasses, long[] groupSums, int offset) {
    copyGroup(groupClasses, 0, groupSums, offset);
  }

  void addRows(GroupRows other) {
    for (int row = 0; row < other.size; row++) {
      copyGroup(other.classes, row * componentCount, other.sums, row * stride);
    }
  }

  GroupRows selectRows(int[] rows) {
    GroupRows selected = new GroupRows(plan);
    selected.resizeArrays(rows.length);
    for (int row : rows) {
      selected.copyGroup(classes, row * componentCount, sums, row * stride);
    }
    return selected;
  }

  /** Returns the cutoff that excludes what follows {@code row} in the plan's order. */
  Cutoff createCutoff(int row) {
    int[] rowClasses =
        Arrays.copyOfRange(classes, row * componentCount, (row + 1) * componentCount);
    long[] values = new long[plan.order.length];
    Arrays.setAll(values, field -> plan.order[field].readSortValue(rowClasses, sums, row * stride));
    return new Cutoff(plan.order, values);
  }

  /** Returns these groups with ranks in place of key values, which sort alike. */
  PartialResult materializeRanks() {
    return materializeGroups(
        plan.query.getRequiredSums(), (_, ranks) -> new LongColumn(widenValues(ranks)));
  }

  PartialResult materializeValues(Set<Metric> metrics, LongConsumer memoryReserver) {
    return materializeGroups(
        metrics, (values, ranks) -> values.materializeRanks(ranks, memoryReserver));
  }

  /** Returns the values of the first {@code keyCount} keys. */
  List<KeyColumn> materializeKeys(int keyCount) {
    return convertKeys(keyCount, (values, ranks) -> values.materializeRanks(ranks, _ -> {}));
  }

  private PartialResult materializeGroups(
      Set<Metric> metrics, BiFunction<ColumnValues, int[], KeyColumn> converter) {
    return new PartialResult(
        size,
        convertKeys(plan.keys.columns.length, converter),
        plan.layout.materializeSums(metrics, sums, size));
  }

  private List<KeyColumn> convertKeys(
      int keyCount, BiFunction<ColumnValues, int[], KeyColumn> converter) {
    GroupKeys keys = plan.keys;
    List<KeyColumn> columns = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      int[] ranks = new int[size];
      for (int row = 0; row < size; row++) {
        ranks[row] =
            keys.getRank(keyIndex, classes[row * componentCount + keys.components[keyIndex]]);
      }
      columns.add(converter.apply(keys.columns[keyIndex].values(), ranks));
    }
    return columns;
  }

  private static long[] widenValues(int[] values) {
    long[] widened = new long[values.length];
    for (int index = 0; index < values.length; index++) {
      widened[index] = values[index];
    }
    return widened;
  }

  private void copyGroup(int[] sourceClasses, int classOffset, long[] sourceSums, int sumOffset) {
    if (size * stride == sums.length) {
      resizeArrays(2 * size + 16);
    }
    System.arraycopy(sourceClasses, classOffset, classes, size * componentCount, componentCount);
    System.arraycopy(sourceSums, sumOffset, sums, size++ * stride, stride);
  }

  private void resizeArrays(int capacity) {
    classes = Arrays.copyOf(classes, capacity * componentCount);
    sums = Arrays.copyOf(sums, capacity * stride);
  }
}
