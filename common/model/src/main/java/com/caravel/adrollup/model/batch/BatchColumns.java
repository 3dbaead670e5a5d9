package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.Measure;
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

  /** By group index. Declared groups follow the built-in ones, up to the last that has a value. */
  int[][] codesByGroup = new int[DimensionGroup.COUNT][];

  /** By declared index, up to the last amount that has a value. */
  long[][] declaredAmounts = {};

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
    BatchColumns copy = copyBuiltInColumns(rowCount, rowCapacity);
    for (DimensionGroup group : getDeclaredColumns().listGroups()) {
      System.arraycopy(codesByGroup[group.getIndex()], 0, copy.requireCodes(group), 0, rowCount);
    }
    for (Measure amount : getDeclaredColumns().listAmounts()) {
      System.arraycopy(requireAmounts(amount), 0, copy.requireAmounts(amount), 0, rowCount);
    }
    return copy;
  }

  /** Works like {@link #copyRows}, but leaves out the declared dimensions and amounts. */
  BatchColumns copyBuiltInColumns(int rowCount, int rowCapacity) {
    BatchColumns copy = new BatchColumns(rowCapacity);
    System.arraycopy(eventTimesMs, 0, copy.eventTimesMs, 0, rowCount);
    System.arraycopy(typeCodes, 0, copy.typeCodes, 0, rowCount);
    System.arraycopy(costMicros, 0, copy.costMicros, 0, rowCount);
    System.arraycopy(revenueMicros, 0, copy.revenueMicros, 0, rowCount);
    System.arraycopy(revisions, 0, copy.revisions, 0, rowCount);
    System.arraycopy(voidFlags, 0, copy.voidFlags, 0, rowCount);
    for (DimensionGroup group : DimensionGroup.ALL) {
      System.arraycopy(codesByGroup[group.getIndex()], 0, copy.requireCodes(group), 0, rowCount);
    }

    System.arraycopy(idOffsets, 0, copy.idOffsets, 0, rowCount + 1);
    copy.idBytes = Arrays.copyOf(idBytes, idOffsets[rowCount]);
    System.arraycopy(savedTimesMs, 0, copy.savedTimesMs, 0, rowCount);
    for (int row = 0; hasReasons() && row < rowCount; row++) {
      copy.setReason(row, getReason(row));
    }
    return copy;
  }

  DeclaredColumns getDeclaredColumns() {
    return new DeclaredColumns(codesByGroup.length - DimensionGroup.COUNT, declaredAmounts.length);
  }

  /** Returns the codes of group, after adding its column and the missing ones before it. */
  int[] requireCodes(DimensionGroup group) {
    int oldLength = codesByGroup.length;
    if (group.getIndex() >= oldLength) {
      codesByGroup = Arrays.copyOf(codesByGroup, group.getIndex() + 1);
      for (int index = oldLength; index < codesByGroup.length; index++) {
        codesByGroup[index] = new int[getRowCapacity()];
      }
    }
    return codesByGroup[group.getIndex()];
  }

  /** Works like {@link #requireCodes} for a declared amount. */
  long[] requireAmounts(Measure amount) {
    int oldLength = declaredAmounts.length;
    if (amount.getDeclaredIndex() >= oldLength) {
      declaredAmounts = Arrays.copyOf(declaredAmounts, amount.getDeclaredIndex() + 1);
      for (int index = oldLength; index < declaredAmounts.length; index++) {
        declaredAmounts[index] = new long[getRowCapacity()];
      }
    }
    return declaredAmounts[amount.getDeclaredIndex()];
  }

  boolean hasReasons() {
    return reasons != null;
  }

  /** Returns the size of the columns when they hold rowCount rows. */
  long getByteCount(int rowCount) {
    return (long) rowCount * (FIXED_ROW_BYTES + getDeclaredRowBytes())
        + idOffsets[rowCount]
        + reasonByteCount;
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

  /** Removes the reasons and the declared columns. */
  void clearOptionalColumns() {
    codesByGroup = Arrays.copyOf(codesByGroup, DimensionGroup.COUNT);
    declaredAmounts = new long[0][];
    reasons = null;
    reasonByteCount = 0;
  }

  private int getDeclaredRowBytes() {
    return (codesByGroup.length - DimensionGroup.COUNT) * Integer.BYTES
        + declaredAmounts.length * Long.BYTES;
  }
}
