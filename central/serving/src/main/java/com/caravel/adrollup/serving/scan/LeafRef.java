package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.serving.table.LeafIndex;
import com.caravel.adrollup.serving.table.Rollup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A leaf that a report may have to read. */
final class LeafRef {
  /** The heap size of an instance with a few axes, and of the lists that hold it. */
  static final int BYTES = 240;

  /** The work of opening a leaf, in rows. */
  private static final int FIXED_ROW_COUNT = 64;

  final Source source;
  final long startOffset;
  final long keysOffset;
  final long endOffset;

  /** About how many keys and entries a scan of this leaf reads. */
  final long rowCount;

  /** For each axis of the report, the lowest code and the highest. */
  final int[] bounds;

  /** For each component of the groups, the lowest class and the highest. */
  private final int[] classBounds;

  private LeafRef(
      Source source, LeafIndex index, int leaf, long entryCount, int[] bounds, GroupKeys keys) {
    this.source = source;
    this.bounds = bounds;
    classBounds = keys.computeClassBounds(bounds);
    startOffset = index.getStartOffset(leaf);
    keysOffset = index.getKeysOffset(leaf);
    endOffset = index.getEndOffset(leaf);
    rowCount = FIXED_ROW_COUNT + source.estimateRowCount(index.getKeyCount(leaf), entryCount);
  }

  /** Returns the leaves of a source's rollup, or of its iceberg, whose bounds pass {@code test}. */
  static List<LeafRef> listLeaves(
      Source source, Rollup rollup, GroupKeys keys, Predicate<int[]> test, LeafIndex index) {
    int[] bounds = source.computeBounds();
    List<LeafRef> leaves = new ArrayList<>();
    int leafCount = test.test(bounds) ? index.loadIndex(source.table, rollup).getLeafCount() : 0;
    for (int leaf = 0; leaf < leafCount; leaf++) {
      for (int axis = QueryAxes.FIRST_STORED; axis < source.storedAxes.length; axis++) {
        bounds[2 * axis] =
            source.translations[axis].translateCode(
                index.getMinCode(leaf, source.storedAxes[axis]));
        bounds[2 * axis + 1] =
            source.translations[axis].translateCode(
                index.getMaxCode(leaf, source.storedAxes[axis]));
      }
      if (test.test(bounds)) {
        long entryCount = 0;
        for (int typeIndex : source.typeIndexes) {
          entryCount += index.getEntryCount(leaf, typeIndex);
        }
        if (entryCount > 0) {
          leaves.add(new LeafRef(source, index, leaf, entryCount, bounds.clone(), keys));
        }
      }
    }
    return leaves;
  }

  int getMinClass(int component) {
    return classBounds[2 * component];
  }

  int getMaxClass(int component) {
    return classBounds[2 * component + 1];
  }
}
