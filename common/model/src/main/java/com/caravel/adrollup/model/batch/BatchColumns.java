package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.event.DimensionGroup;
import java.util.Arrays;

/** The stored columns of a batch. {@link EventBatch} documents each of them. */
final class BatchColumns {
  /** The size of one row over all columns, without its id bytes. */
  static final int FIXED_ROW_BYTES =
      3 * Long.BYTES + (2 + DimensionGroup.COUNT) * Integer.BYTES + 2;

  final long[] eventTimesMs;
  final byte[] typeCodes;
  final long[] costMicros;
  final long[] revenueMicros;
  final int[] revisions;
  final boolean[] voidFlags;
  final int[][] codesByGroup = new int[DimensionGroup.COUNT][];
  final int[] idOffsets;
  byte[] idBytes = {};

  BatchColumns(int rowCapacity) {
    eventTimesMs = new long[rowCapacity];
    typeCodes = new byte[rowCapacity];
    costMicros = new long[rowCapacity];
    revenueMicros = new long[rowCapacity];
    revisions = new int[rowCapacity];
    voidFlags = new boolean[rowCapacity];
    Arrays.setAll(codesByGroup, groupIndex -> new int[rowCapacity]);
    idOffsets = new int[rowCapacity + 1];
  }

  int getRowCapacity() {
    return eventTimesMs.length;
  }

  /** Returns columns of rowCapacity rows that start with a copy of the first rowCount rows. */
  BatchColumns copyRows(int rowCount, int rowCapacity) {
    BatchColumns copy = new BatchColumns(rowCapacity);
    System.arraycopy(eventTimesMs, 0, copy.eventTimesMs, 0, rowCount);
    System.arraycopy(typeCodes, 0, copy.typeCodes, 0, rowCount);
    System.arraycopy(costMicros, 0, copy.costMicros, 0, rowCount);
    System.arraycopy(revenueMicros, 0, copy.revenueMicros, 0, rowCount);
    System.arraycopy(revisions, 0, copy.revisions, 0, rowCount);
    System.arraycopy(voidFlags, 0, copy.voidFlags, 0, rowCount);
    for (int groupIndex = 0; groupIndex < DimensionGroup.COUNT; groupIndex++) {
      System.arraycopy(codesByGroup[groupIndex], 0, copy.codesByGroup[groupIndex], 0, rowCount);
    }
    System.arraycopy(idOffsets, 0, copy.idOffsets, 0, rowCount + 1);
    copy.idBytes = Arrays.copyOf(idBytes, idOffsets[rowCount]);
    return copy;
  }
}
