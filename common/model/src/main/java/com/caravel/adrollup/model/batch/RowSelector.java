package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.ByteSlices;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Copies subsets of one batch's rows, renumbering tuples without hashing. It copies each column for
 * all subsets in turn, while that column is in the CPU cache.
 */
final class RowSelector {
  private RowSelector() {}

  /** Returns, for each of selections, a batch of the rows of source with those indexes. */
  static List<EventBatch> selectRows(EventBatch source, List<int[]> selections) {
    List<Target> targets = selections.stream().map(Target::new).toList();
    gatherLongs(source.getEventTimesMs(), targets, columns -> columns.eventTimesMs);
    gatherLongs(source.getCostMicros(), targets, columns -> columns.costMicros);
    gatherLongs(source.getRevenueMicros(), targets, columns -> columns.revenueMicros);
    gatherLongs(source.getSavedTimesMs(), targets, columns -> columns.savedTimesMs);
    for (Measure amount : source.getDeclaredColumns().listAmounts()) {
      gatherLongs(source.getAmounts(amount), targets, columns -> columns.requireAmounts(amount));
    }
    targets.forEach(target -> gatherNarrowColumns(source, target.rows, target.columns));
    for (Target target : targets) {
      target.columns.idBytes =
          gatherSlices(
              source.getIdBytes(), source.getIdOffsets(), target.rows, target.columns.idOffsets);
    }
    for (DimensionGroup group : source.listGroups()) {
      int[] codeMapping = new int[source.getTuples(group).getTupleCount()];
      for (Target target : targets) {
        target.tables.add(
            selectTuples(
                source, group, target.rows, codeMapping, target.columns.requireCodes(group)));
      }
    }
    return targets.stream()
        .map(target -> new EventBatch(target.rows.length, target.columns, target.tables))
        .toList();
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Target(int[] rows, BatchColumns columns, List<TupleTable> tables) {
    Target(int[] rows) {
      this(rows, new BatchColumns(rows.length), new ArrayList<>(DimensionGroup.COUNT));
    }
  }

  private static void gatherLongs(
      long[] values, List<Target> targets, Function<BatchColumns, long[]> columnSelector) {
    for (Target target : targets) {
      int[] rows = target.rows;
      long[] column = columnSelector.apply(target.columns);
      for (int row = 0; row < rows.length; row++) {
        column[row] = values[rows[row]];
      }
    }
  }

  private static void gatherNarrowColumns(EventBatch source, int[] rows, BatchColumns columns) {
    byte[] typeCodes = source.getTypeCodes();
    int[] revisions = source.getRevisions();
    boolean[] voidFlags = source.getVoidFlags();
    for (int row = 0; row < rows.length; row++) {
      columns.typeCodes[row] = typeCodes[rows[row]];
      columns.revisions[row] = revisions[rows[row]];
      columns.voidFlags[row] = voidFlags[rows[row]];
    }
    for (int row = 0; source.hasReasons() && row < rows.length; row++) {
      columns.setReason(row, source.getReason(rows[row]));
    }
  }

  /**
   * Sets targetCodes, and returns their tuples.
   *
   * @param codeMapping by source code, the selected tuple's new code plus one, or 0. All zero
   *     between calls.
   */
  private static TupleTable selectTuples(
      EventBatch source,
      DimensionGroup group,
      int[] rowIndexes,
      int[] codeMapping,
      int[] targetCodes) {
    int[] sourceCodes = source.getCodes(group);
    int[] usedCodes = new int[targetCodes.length + 1];
    // A declared dimension's default keeps code 0.
    int tupleCount = group.isDeclared() ? 1 : 0;
    if (group.isDeclared()) {
      codeMapping[0] = 1;
    }
    for (int row = 0; row < targetCodes.length; row++) {
      int sourceCode = sourceCodes[rowIndexes[row]];
      int codeNumber = codeMapping[sourceCode];
      // Branch-free, because about half of the rows introduce a tuple.
      int newTupleMask = (codeNumber - 1) >> 31;
      usedCodes[tupleCount] = sourceCode;
      tupleCount -= newTupleMask;
      codeNumber |= tupleCount & newTupleMask;
      codeMapping[sourceCode] = codeNumber;
      targetCodes[row] = codeNumber - 1;
    }
    for (int code = 0; code < tupleCount; code++) {
      codeMapping[usedCodes[code]] = 0;
    }
    TupleTable tuples = source.getTuples(group);
    int[] offsets = new int[tupleCount + 1];
    return new TupleTable(
        tupleCount,
        gatherSlices(tuples.getBytes(), tuples.getOffsets(), usedCodes, offsets),
        offsets);
  }

  /** Concatenates the slices indexes[0, targetOffsets.length - 1), and fills targetOffsets. */
  private static byte[] gatherSlices(
      byte[] bytes, int[] offsets, int[] indexes, int[] targetOffsets) {
    int sliceCount = targetOffsets.length - 1;
    for (int slice = 0; slice < sliceCount; slice++) {
      targetOffsets[slice + 1] =
          targetOffsets[slice] + offsets[indexes[slice] + 1] - offsets[indexes[slice]];
    }
    byte[] target = new byte[targetOffsets[sliceCount]];
    for (int slice = 0; slice < sliceCount; slice++) {
      ByteSlices.appendBytes(
          bytes,
          offsets[indexes[slice]],
          targetOffsets[slice + 1] - targetOffsets[slice],
          target,
          targetOffsets[slice]);
    }
    return target;
  }
}
