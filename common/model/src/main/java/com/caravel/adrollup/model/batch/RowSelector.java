package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Copies subsets of one batch's rows, renumbering tuples without hashing. Not thread-safe. */
final class RowSelector {
  private final EventBatch source;

  /** By source code, the selected tuple's new code plus one, or 0. All zero between selections. */
  private final int[] codeMapping;

  RowSelector(EventBatch source) {
    this.source = source;
    int maxTupleCount = 0;
    for (DimensionGroup group : source.listGroups()) {
      maxTupleCount = Math.max(maxTupleCount, source.getTuples(group).getTupleCount());
    }
    codeMapping = new int[maxTupleCount];
  }

  /** Returns a batch of the source rows rowIndexes[0, rowCount). */
  EventBatch selectRows(int[] rowIndexes, int rowCount) {
    BatchColumns columns = new BatchColumns(rowCount);
    for (int row = 0; row < rowCount; row++) {
      int sourceRow = rowIndexes[row];
      columns.eventTimesMs[row] = source.getEventTimesMs()[sourceRow];
      columns.typeCodes[row] = source.getTypeCodes()[sourceRow];
      columns.costMicros[row] = source.getCostMicros()[sourceRow];
      columns.revenueMicros[row] = source.getRevenueMicros()[sourceRow];
      columns.revisions[row] = source.getRevisions()[sourceRow];
      columns.voidFlags[row] = source.getVoidFlags()[sourceRow];
      columns.savedTimesMs[row] = source.getSavedTimesMs()[sourceRow];
      columns.setReason(row, source.getReason(sourceRow));
    }
    columns.idBytes =
        gatherSlices(source.getIdBytes(), source.getIdOffsets(), rowIndexes, columns.idOffsets);
    List<TupleTable> tables = new ArrayList<>(DimensionGroup.COUNT);
    for (DimensionGroup group : source.listGroups()) {
      tables.add(selectTuples(group, rowIndexes, columns.requireCodes(group)));
    }
    for (Measure amount : source.getDeclaredColumns().listAmounts()) {
      long[] sourceAmounts = source.getAmounts(amount);
      Arrays.setAll(columns.requireAmounts(amount), row -> sourceAmounts[rowIndexes[row]]);
    }
    return new EventBatch(rowCount, columns, tables);
  }

  private TupleTable selectTuples(DimensionGroup group, int[] rowIndexes, int[] targetCodes) {
    int[] sourceCodes = source.getCodes(group);
    int[] usedCodes = new int[targetCodes.length + 1];
    // A declared dimension's default keeps code 0.
    int tupleCount = group.isDeclared() ? 1 : 0;
    if (group.isDeclared()) {
      codeMapping[0] = 1;
    }
    for (int row = 0; row < targetCodes.length; row++) {
      int sourceCode = sourceCodes[rowIndexes[row]];
      // Branch-free, because about half of the rows introduce a tuple.
      int newTupleMask = (codeMapping[sourceCode] - 1) >> 31;
      usedCodes[tupleCount] = sourceCode;
      tupleCount -= newTupleMask;
      codeMapping[sourceCode] |= tupleCount & newTupleMask;
      targetCodes[row] = codeMapping[sourceCode] - 1;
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
      System.arraycopy(
          bytes,
          offsets[indexes[slice]],
          target,
          targetOffsets[slice],
          targetOffsets[slice + 1] - targetOffsets[slice]);
    }
    return target;
  }
}
