package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.HashPredicate;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.serving.table.Leaf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Adds leaves to the groups of a unit. It selects the keys and runs that pass the filter and the
 * cutoffs, and codes each key's group once. An instance serves any report, but must be discarded
 * after an exception. Not thread-safe.
 */
final class LeafScanner {
  private final Leaf leaf = new Leaf();
  private final KeySelection selection = new KeySelection(leaf);
  private final SeriesScanner series = new SeriesScanner(leaf, selection);
  private final int[] matches = new int[Leaf.MAX_KEY_COUNT];
  private final int[] classes = new int[Leaf.MAX_KEY_COUNT];
  private final long[] groupKeys = new long[Leaf.MAX_KEY_COUNT];
  private long reportedByteCount;

  /** Returns what this scanner has read since the last call. */
  ScanStats takeStats() {
    long byteCount = leaf.getReadByteCount() + series.getReadByteCount();
    ScanStats stats = new ScanStats(0, series.readRowCount, byteCount - reportedByteCount);
    series.readRowCount = 0;
    reportedByteCount = byteCount;
    return stats;
  }

  /**
   * Returns the keys of a leaf that pass {@code filter} and {@code points}, whatever their times.
   */
  KeySelection selectKeys(LeafRef ref, KeyFilter.Junction filter, PointFilter points) {
    selection.startLeaf(ref.source);
    leaf.loadLeaf(ref.source.table, ref.keysOffset);
    selection.selectAllKeys();
    applyFilters(ref, filter, points);
    return selection;
  }

  void addLeaf(
      ScanPlan plan,
      Unit unit,
      LeafRef ref,
      Cutoff cutoff,
      @Nullable PointFilter points,
      GroupTable groups) {
    Source source = ref.source;
    selection.startLeaf(source);
    selectRuns(plan, unit);
    if (selection.runCount == 0) {
      return;
    }
    leaf.loadLeaf(source.table, ref.keysOffset);
    series.startLeaf();
    selectStoredKeys(source);
    series.readRowCount += selection.count;
    cutoff.narrowSelection(selection);
    plan.keyRanges.forEach(range -> range.narrowSelection(selection));
    applyFilters(ref, plan.filter, points);
    retainUnitKeys(plan, unit, ref);
    if (selection.count == 0 || selection.runCount == 0) {
      return;
    }
    encodeKeys(plan.keys, groups);
    encodeCells(plan, groups);
    for (int typeIndex : source.typeIndexes) {
      series.addSeries(typeIndex, source.sumTargets[typeIndex], groups);
    }
  }

  private void selectRuns(ScanPlan plan, Unit unit) {
    int minCode = unit.minClasses[plan.keys.getTimeComponent()];
    int maxCode = unit.maxClasses[plan.keys.getTimeComponent()];
    selection.retainRuns(code -> code >= minCode && code <= maxCode);
    KeyFilter.CodeSet times = plan.filter.findSet(QueryAxes.TIME);
    if (times != null) {
      selection.retainRuns(times::containsCode);
    }
  }

  /** Selects all keys, or if few have an entry in the selected cells, those. */
  private void selectStoredKeys(Source source) {
    int entryCount = 0;
    for (int typeIndex : source.typeIndexes) {
      entryCount += series.estimateEntryCount(typeIndex);
    }
    if (entryCount == 0) {
      return;
    }
    selection.selectAllKeys();
    if (3 * entryCount < leaf.getKeyCount()) {
      Arrays.fill(matches, 0, leaf.getKeyCount(), 0);
      for (int typeIndex : source.typeIndexes) {
        series.markKeys(typeIndex, matches);
      }
      selection.retainKeys(matches);
    }
  }

  private void applyFilters(LeafRef ref, KeyFilter.Junction filter, @Nullable PointFilter points) {
    for (KeyFilter conjunct : filter.operands()) {
      boolean testsTime = conjunct instanceof KeyFilter.CodeSet set && set.axis == QueryAxes.TIME;
      if (selection.count > 0 && !testsTime && !conjunct.acceptsAll(ref.bounds)) {
        conjunct.matchKeys(selection, matches);
        selection.retainKeys(matches);
      }
    }
    if (points != null && selection.count > 0) {
      points.narrowSelection(selection, groupKeys, matches);
    }
  }

  /** Drops the keys outside the unit's box and the selection's hashes. */
  private void retainUnitKeys(ScanPlan plan, Unit unit, LeafRef ref) {
    GroupKeys keys = plan.keys;
    for (int component = 0;
        component < keys.getTimeComponent() && selection.count > 0;
        component++) {
      int minClass = unit.minClasses[component];
      int maxClass = unit.maxClasses[component];
      if (ref.getMinClass(component) < minClass || ref.getMaxClass(component) > maxClass) {
        readClasses(keys, component);
        for (int position = 0; position < selection.count; position++) {
          matches[position] =
              ~((classes[position] - minClass) | (maxClass - classes[position]))
                  >>> (Integer.SIZE - 1);
        }
        selection.retainKeys(matches);
      }
    }
    series.hashPredicate = null;
    if (plan.hashPredicate != null && selection.count > 0) {
      hashKeys(plan, plan.hashPredicate);
    }
  }

  /**
   * Computes the keys' hash terms. Without a time key they decide, and else the rows are tested.
   */
  private void hashKeys(ScanPlan plan, HashPredicate predicate) {
    GroupKeys keys = plan.keys;
    int[] keyHashes = series.keyHashes;
    Arrays.fill(keyHashes, 0, leaf.getKeyCount(), 0);
    for (int component = 0; component < keys.getTimeComponent(); component++) {
      plan.hasher.addTerms(component, selection, leaf.getKeyCount(), keyHashes);
    }
    if (keys.keyIndexes[keys.getTimeComponent()].length > 0) {
      series.hashPredicate = predicate;
      return;
    }
    for (int position = 0; position < selection.count; position++) {
      classes[position] = GroupHash.finishHash(keyHashes[selection.indexes[position]]);
    }
    predicate.matchHashesLoosely(classes, selection.count, matches);
    selection.retainKeys(matches);
  }

  private void readClasses(GroupKeys keys, int component) {
    int[] codes = selection.getCodes(keys.axes[component]);
    int[] indexes = selection.indexes;
    for (int position = 0, count = selection.count; position < count; position++) {
      classes[position] = codes[indexes[position]];
    }
    var _ = keys.projections[component].findClasses(classes, selection.count, classes);
  }

  /** Coding all keys of the leaf needs no indirection, so those loops are vectorized. */
  private void encodeKeys(GroupKeys keys, GroupTable groups) {
    int keyCount = leaf.getKeyCount();
    boolean codesAllKeys = selection.hasMostKeys() && !groups.numbersPrefixes();
    int count = codesAllKeys ? keyCount : selection.count;
    long[] keysByIndex = series.batch.keysByIndex;
    series.hasAllKeys = selection.count == keyCount;
    long[] target = codesAllKeys && series.hasAllKeys ? keysByIndex : groupKeys;
    Arrays.fill(target, 0, count, 0);
    for (int component = 0; component < keys.getComponentCount(); component++) {
      int[] values = classes;
      if (groups.hasOneClass(component)) {
        continue;
      } else if (component == keys.getTimeComponent()) {
        Arrays.fill(classes, 0, count, groups.getMinClass(component));
      } else if (codesAllKeys) {
        int[] codes = selection.getCodes(keys.axes[component]);
        values = keys.projections[component].findClasses(codes, count, classes);
      } else {
        readClasses(keys, component);
      }
      groups.appendComponent(component, values, count, target);
    }
    if (!codesAllKeys || !series.hasAllKeys) {
      Arrays.fill(keysByIndex, 0, keyCount, -1);
      int[] indexes = selection.indexes;
      for (int position = 0, end = selection.count; position < end; position++) {
        keysByIndex[indexes[position]] = groupKeys[codesAllKeys ? indexes[position] : position];
      }
    }
  }

  /** The time component is its whole axis, so its classes are its codes. */
  private void encodeCells(ScanPlan plan, GroupTable groups) {
    CellRuns runs = selection.getSource().runs;
    int timeComponent = plan.keys.getTimeComponent();
    int previousEnd = runs.startCells[selection.runs[0]];
    series.hasCellGaps = false;
    for (int position = 0; position < selection.runCount; position++) {
      int run = selection.runs[position];
      int start = runs.startCells[run];
      int end = runs.endCells[run];
      int code = runs.timeCodes[run];
      series.hasCellGaps |= start > previousEnd;
      Arrays.fill(series.cellTimes, previousEnd, start, -1);
      Arrays.fill(series.cellTimes, start, end, code - groups.getMinClass(timeComponent));
      if (series.hashPredicate != null) {
        Arrays.fill(series.cellHashes, start, end, plan.hasher.getTerm(timeComponent, code));
      }
      previousEnd = end;
    }
  }
}
