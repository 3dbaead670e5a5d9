package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The stored columns of a batch. {@link EventBatch} documents each of them. */
final class BatchColumns {
  /** The size of one row over all columns, without its id bytes. */
  static final int FIXED_ROW_BYTES =
      4 * Long.BYTES + (2 + DimensionGroup.COUNT) * Integer.BYTES + 2;

  final long[] eventTimesMs;
  final byte[] typeCodes;
  final long[] costMicros;
  final long[] revenueMicros;
  final int[] revisions;
  final boolean[] voidFlags;
  final long[] savedTimesMs;
  final int[][] codesByGroup = new int[DimensionGroup.COUNT][];
  final int[] idOffsets;
  byte[] idBytes = {};

  /** Null until a row has a reason. */
  private String @Nullable [] reasons;

  /** The UTF-8 size of all reasons. */
  private long reasonByteCount;

  BatchColumns(int rowCapacity) {
    eventTimesMs = new long[rowCapacity];
    typeCodes = new byte[rowCapacity];
    costMicros = new long[rowCapacity];
    revenueMicros = new long[rowCapacity];
    revisions = new int[rowCapacity];
    voidFlags = new boolean[rowCapacity];
    savedTimesMs = new long[rowCapacity];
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
    System.arraycopy(savedTimesMs, 0, copy.savedTimesMs, 0, rowCount);
    for (int row = 0; hasReasons() && row < rowCount; row++) {
      copy.setReason(row, getReason(row));
    }
    return copy;
  }

  boolean hasReasons() {
    return reasons != null;
  }

  /** Returns the size of the columns when they hold rowCount rows. */
  long getByteCount(int rowCount) {
    return (long) rowCount * FIXED_ROW_BYTES + idOffsets[rowCount] + reasonByteCount;
  }

  String getReason(int row) {
    return reasons == null ? "" : reasons[row];
  }

  /** Sets the reason of a row that has none. */
  void setReason(int row, String reason) {
    if (reason.isEmpty()) {
      return;
    }
    int byteCount = reason.getBytes(StandardCharsets.UTF_8).length;
    if (byteCount > Event.MAX_REASON_BYTES) {
      throw new IllegalArgumentException(
          "reason has %d bytes; the limit is %d".formatted(byteCount, Event.MAX_REASON_BYTES));
    }
    if (reasons == null) {
      reasons = new String[getRowCapacity()];
      Arrays.fill(reasons, "");
    }
    reasons[row] = reason;
    reasonByteCount += byteCount;
  }

  void clearReasons() {
    reasons = null;
    reasonByteCount = 0;
  }
}
