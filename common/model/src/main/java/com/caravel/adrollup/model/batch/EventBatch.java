package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.event.DeclaredValues;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIds;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.IdentityHash;
import com.caravel.adrollup.model.event.Measure;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, thread-safe sequence of events in primitive columns. It may repeat an identity.
 *
 * <p>Column getters return the backing arrays, which have one element per row and must not be
 * modified. Call a getter once per batch, outside the row loop. Dimensions are codes into one
 * batch-local {@link TupleTable} per {@link DimensionGroup}.
 */
public final class EventBatch {
  private final int rowCount;
  private final BatchColumns columns;
  private final List<TupleTable> tuplesByGroup;

  // Derived columns are computed on first use. Concurrent callers compute equal arrays.
  private volatile long @Nullable [] advertisers;
  private volatile long @Nullable [] identityHashes;

  EventBatch(int rowCount, BatchColumns columns, List<TupleTable> tuplesByGroup) {
    this.rowCount = rowCount;
    this.columns = columns;
    this.tuplesByGroup = tuplesByGroup;
  }

  /** Returns a batch of events, in iteration order. */
  public static EventBatch of(Iterable<Event> events) {
    EventBatchBuilder builder = new EventBatchBuilder();
    events.forEach(builder::addEvent);
    return builder.build();
  }

  BatchColumns getColumns() {
    return columns;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns event times in epoch milliseconds. */
  public long[] getEventTimesMs() {
    return columns.eventTimesMs;
  }

  /** Returns each row's {@link EventType#getCode}. */
  public byte[] getTypeCodes() {
    return columns.typeCodes;
  }

  public long[] getCostMicros() {
    return columns.costMicros;
  }

  public long[] getRevenueMicros() {
    return columns.revenueMicros;
  }

  /** Returns revisions, each from 0 to {@link Event#MAX_REVISION}. */
  public int[] getRevisions() {
    return columns.revisions;
  }

  public boolean[] getVoidFlags() {
    return columns.voidFlags;
  }

  /** Returns each row's {@link Event#savedAtMs}. */
  public long[] getSavedTimesMs() {
    return columns.savedTimesMs;
  }

  /** Returns whether any row has a reason. */
  public boolean hasReasons() {
    return columns.hasReasons();
  }

  public String getReason(int row) {
    return columns.getReason(row);
  }

  /** Returns the concatenated ids, each in the form of {@link EventIds}. */
  public byte[] getIdBytes() {
    return columns.idBytes;
  }

  /** Returns rowCount + 1 offsets: the id of row r is idBytes[offsets[r], offsets[r + 1]). */
  public int[] getIdOffsets() {
    return columns.idOffsets;
  }

  /** Returns each row's code in {@link #getTuples} of group. */
  public int[] getCodes(DimensionGroup group) {
    return hasGroup(group) ? columns.codesByGroup[group.getIndex()] : new int[rowCount];
  }

  public TupleTable getTuples(DimensionGroup group) {
    return hasGroup(group) ? tuplesByGroup.get(group.getIndex()) : TupleTable.DEFAULT_ONLY;
  }

  /** Returns the declared fields in which rows may have values. */
  public DeclaredColumns getDeclaredColumns() {
    return columns.getDeclaredColumns();
  }

  /** Returns the built-in groups, and those of {@link #getDeclaredColumns}. */
  public List<DimensionGroup> listGroups() {
    return DimensionGroup.listWithDeclared(tuplesByGroup.size() - DimensionGroup.COUNT);
  }

  /** Returns each row's value of any amount. */
  public long[] getAmounts(Measure amount) {
    if (!amount.isDeclared()) {
      return amount == Measure.COST_MICROS ? columns.costMicros : columns.revenueMicros;
    }
    return amount.getDeclaredIndex() < columns.declaredAmounts.length
        ? columns.declaredAmounts[amount.getDeclaredIndex()]
        : new long[rowCount];
  }

  /** Returns a bit for the code of each type that a row has. */
  public int computeTypeMask() {
    int mask = 0;
    for (int row = 0; row < rowCount; row++) {
      mask |= 1 << columns.typeCodes[row];
    }
    return mask;
  }

  /** Returns each row's advertiser, which is also the first value of its AD tuple. */
  public long[] getAdvertisers() {
    long[] result = advertisers;
    if (result == null) {
      result = new long[rowCount];
      int[] codes = getCodes(DimensionGroup.AD);
      TupleTable tuples = getTuples(DimensionGroup.AD);
      for (int row = 0; row < rowCount; row++) {
        result[row] = tuples.getLong(codes[row], Dimension.ADVERTISER);
      }
      advertisers = result;
    }
    return result;
  }

  /** Returns each row's {@link IdentityHash}. */
  public long[] getIdentityHashes() {
    long[] result = identityHashes;
    if (result == null) {
      result = new long[rowCount];
      long[] advertiserColumn = getAdvertisers();
      int[] idOffsets = columns.idOffsets;
      for (int row = 0; row < rowCount; row++) {
        result[row] =
            IdentityHash.compute(
                advertiserColumn[row],
                columns.typeCodes[row],
                columns.eventTimesMs[row],
                columns.idBytes,
                idOffsets[row],
                idOffsets[row + 1]);
      }
      identityHashes = result;
    }
    return result;
  }

  /** Returns the approximate heap size, including the derived columns. */
  public long estimateHeapBytes() {
    long byteCount =
        512
            + 32L * (tuplesByGroup.size() - DimensionGroup.COUNT + columns.declaredAmounts.length)
            + rowCount * 2L * Long.BYTES
            + getByteCount();
    for (TupleTable tuples : tuplesByGroup) {
      byteCount += (long) Integer.BYTES * tuples.getTupleCount();
    }
    return byteCount;
  }

  /**
   * Returns whether each group's tuples are distinct, all used, and in order of first use, as
   * {@link EventBatchBuilder} writes them. Decoding does not check this.
   */
  public boolean hasCanonicalTuples() {
    for (DimensionGroup group : listGroups()) {
      int[] codes = getCodes(group);
      int usedCount = group.isDeclared() ? 1 : 0;
      for (int row = 0; row < rowCount; row++) {
        if (codes[row] > usedCount) {
          return false;
        }
        usedCount = Math.max(usedCount, codes[row] + 1);
      }
      TupleTable tuples = getTuples(group);
      if (usedCount != tuples.getTupleCount() || tuples.hasDuplicates()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the size of the rows and tuples, as {@link EventBatchBuilder#getByteCount} counts it.
   */
  public long getByteCount() {
    long byteCount = columns.getByteCount(rowCount);
    for (TupleTable tuples : tuplesByGroup) {
      byteCount += tuples.getByteCount();
    }
    return byteCount;
  }

  /** Returns a batch of the rows rowIndexes[0, selectedRowCount), with only the tuples they use. */
  public EventBatch selectRows(int[] rowIndexes, int selectedRowCount) {
    return RowSelector.selectRows(this, List.of(Arrays.copyOf(rowIndexes, selectedRowCount)))
        .getFirst();
  }

  public String getEventId(int row) {
    return EventIds.decode(columns.idBytes, columns.idOffsets[row], columns.idOffsets[row + 1]);
  }

  /** Returns row's code in {@link #getTuples} of the group of dimension. */
  public int getCode(int row, Dimension dimension) {
    return hasGroup(dimension.getGroup()) ? getCodes(dimension.getGroup())[row] : 0;
  }

  /** Returns row's value of any amount. */
  public long getAmount(int row, Measure amount) {
    return amount.isDeclared() && amount.getDeclaredIndex() >= columns.declaredAmounts.length
        ? 0
        : getAmounts(amount)[row];
  }

  /** Returns row's value of a numeric dimension. */
  public long getLong(int row, Dimension dimension) {
    return getTuples(dimension.getGroup()).getLong(getCode(row, dimension), dimension);
  }

  /** Returns row's value of a string dimension. */
  public String getString(int row, Dimension dimension) {
    return getTuples(dimension.getGroup()).getString(getCode(row, dimension), dimension);
  }

  /**
   * Converts one row to an object. This allocates about twenty objects, so avoid it in hot loops.
   */
  public Event getEvent(int row) {
    return new Event(
        getEventId(row),
        columns.eventTimesMs[row],
        EventType.fromCode(columns.typeCodes[row]),
        getLong(row, Dimension.ADVERTISER),
        getLong(row, Dimension.CAMPAIGN),
        getLong(row, Dimension.AD_GROUP),
        getLong(row, Dimension.CREATIVE),
        getString(row, Dimension.PUBLISHER),
        getString(row, Dimension.PLACEMENT),
        getString(row, Dimension.COUNTRY),
        getString(row, Dimension.REGION),
        getString(row, Dimension.DEVICE),
        getString(row, Dimension.OS),
        getString(row, Dimension.BROWSER),
        getString(row, Dimension.AD_FORMAT),
        columns.costMicros[row],
        columns.revenueMicros[row],
        columns.revisions[row],
        columns.voidFlags[row],
        getReason(row),
        columns.savedTimesMs[row],
        getDeclaredValues(row));
  }

  public List<Event> toEvents() {
    return IntStream.range(0, rowCount).mapToObj(this::getEvent).toList();
  }

  private boolean hasGroup(DimensionGroup group) {
    return group.getIndex() < tuplesByGroup.size();
  }

  private DeclaredValues getDeclaredValues(int row) {
    DeclaredColumns declared = getDeclaredColumns();
    if (declared.isEmpty()) {
      return DeclaredValues.NONE;
    }
    byte[][] tuples = new byte[declared.groupCount()][];
    for (DimensionGroup group : declared.listGroups()) {
      TupleTable table = getTuples(group);
      int code = getCodes(group)[row];
      tuples[group.getDeclaredIndex()] =
          Arrays.copyOfRange(table.getBytes(), table.getStart(code), table.getEnd(code));
    }
    long[] amounts = new long[declared.amountCount()];
    Arrays.setAll(amounts, index -> columns.declaredAmounts[index][row]);
    return DeclaredValues.of(tuples, amounts);
  }
}
