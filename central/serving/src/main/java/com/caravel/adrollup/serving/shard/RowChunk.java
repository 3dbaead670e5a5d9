package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.engine.result.LongIndex;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.serving.build.InputRows;
import com.caravel.adrollup.serving.table.Axis;
import com.caravel.adrollup.serving.table.StoredSum;
import com.caravel.adrollup.serving.table.TupleFormat;
import com.caravel.adrollup.serving.table.TupleList;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.column.ByteOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects raw rows from scans of one dictionary, as a table's input. Not thread-safe. */
final class RowChunk {
  /** The heap that a row takes until its pages are encoded, without its values. */
  static final int BYTES_PER_ROW = 192;

  private static final int BYTES_PER_DECLARED_VALUE = 10;
  private static final int MAX_VALUE_BYTES_PER_ROW = 32;

  private static final long[] ZEROS = new long[Scan.MAX_BATCH_ROW_COUNT];

  private final int maxRowCount;
  private final ReadBuffers buffers = new ReadBuffers();
  private final List<AxisColumn> axes;
  private final Map<DimensionGroup, List<AxisColumn>> axesByGroup;
  private final int[] ints = new int[Scan.MAX_BATCH_ROW_COUNT];
  private final long[] longs = new long[Scan.MAX_BATCH_ROW_COUNT];
  private final int[][] keys;

  /** It grows with the first value of a declared amount that is not 0. */
  private final List<long[]> sums = new ArrayList<>();

  /** By group, numbers the tuple codes that were read. */
  private final Map<DimensionGroup, LongIndex> tupleIndexes = new HashMap<>();

  private @Nullable StoreDictionary dictionary;
  private int rowCount;
  private long valueBytes;

  /** Keeps the loads of prefetches alive. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedBits;

  /** Creates a chunk of up to {@code maxRowCount} rows, or of fewer if their values are long. */
  RowChunk(List<Axis> keyAxes, int maxRowCount) {
    this.maxRowCount = maxRowCount;
    keys = new int[keyAxes.size() + InputRows.TIME_AND_TYPE_COLUMN_COUNT][maxRowCount];
    addSums(StoredSum.BUILT_IN_COUNT);
    Arrays.fill(sums.getFirst(), 1);
    axes =
        IntStream.range(0, keyAxes.size())
            .mapToObj(index -> new AxisColumn(keyAxes.get(index).dimensions(), keys[index]))
            .toList();
    axesByGroup =
        axes.stream().collect(Collectors.groupingBy(axis -> axis.dimensions.getFirst().getGroup()));
  }

  /** Returns how many rows of {@code keyAxes} take the heap of {@code rowCount} built-in ones. */
  static int scaleRowCount(int rowCount, List<Axis> keyAxes) {
    long declaredCount = keyAxes.stream().filter(Axis::isDeclared).count();
    return (int)
        ((long) rowCount
            * BYTES_PER_ROW
            / (BYTES_PER_ROW + BYTES_PER_DECLARED_VALUE * declaredCount));
  }

  /** Reads {@code scan} from {@code startRow} until the chunk is full, and returns the next row. */
  @SuppressWarnings("ReferenceEquality") // Codes belong to one instance.
  int addRows(Scan scan, int startRow) {
    if (startRow == scan.getRowCount()
        || (dictionary != null && dictionary != scan.getDictionary())) {
      return startRow;
    }
    dictionary = scan.getDictionary();

    int row = startRow;
    while (row < scan.getRowCount() && !isFull()) {
      int count =
          Math.min(
              Math.min(scan.countBatchRows(buffers, row), scan.getRowCount() - row),
              maxRowCount - rowCount);
      addBatch(scan, row, count);
      row += count;
    }
    return row;
  }

  InputRows toRows() {
    return new InputRows(
        rowCount,
        axes.stream().map(axis -> axis.tuples).toList(),
        keys,
        sums.toArray(long[][]::new));
  }

  /** Long values, and each declared amount, shorten the chunk. */
  private boolean isFull() {
    long amountBytes = (long) Long.BYTES * rowCount * (sums.size() - StoredSum.BUILT_IN_COUNT);
    return rowCount == maxRowCount
        || valueBytes + amountBytes / 2
            >= Math.max(1 << 20, (long) MAX_VALUE_BYTES_PER_ROW * maxRowCount);
  }

  private void addBatch(Scan scan, int startRow, int count) {
    axesByGroup.forEach(
        (group, groupAxes) -> {
          scan.readTupleCodes(buffers, group, startRow, count, ints);
          for (int index = 0; index < count; index++) {
            longs[index] = ints[index];
          }
          LongIndex tupleIndex = tupleIndexes.computeIfAbsent(group, _ -> new LongIndex());
          tupleIndex.internKeys(longs, count, ints);
          groupAxes.forEach(axis -> axis.addRows(scan.getDictionary(), tupleIndex, count));
        });
    scan.readTimesMs(buffers, startRow, count, longs);
    int[] cells = keys[axes.size()];
    for (int index = 0; index < count; index++) {
      cells[rowCount + index] = InputRows.findCell(longs[index]);
    }
    scan.readTypeCodes(buffers, startRow, count, ints);
    System.arraycopy(ints, 0, keys[axes.size() + 1], rowCount, count);
    // The rows decide, because this node's schema may be older than they are.
    for (int amount = 0; amount < Measure.MAX_AMOUNT_COUNT; amount++) {
      if (scan.readMeasure(buffers, Measure.ofAmount(amount), startRow, count, longs) > 0
          && !Arrays.equals(longs, 0, count, ZEROS, 0, count)) {
        addSums(2 + amount);
        System.arraycopy(longs, 0, sums.get(1 + amount), rowCount, count);
      }
    }
    rowCount += count;
  }

  private void addSums(int sumCount) {
    while (sums.size() < sumCount) {
      sums.add(new long[keys[0].length]);
    }
  }

  /** The values of one axis, whose dimensions are all in one group. */
  private final class AxisColumn {
    final List<Dimension> dimensions;
    final TupleList tuples = new TupleList();
    private final int[] ids;
    private final ByteOutput tuple = new ByteOutput();

    /** Numbers the value codes of an axis of one dimension, which many tuples may share. */
    private final LongIndex values = new LongIndex();

    /** The index in {@link #tuples} of each of the group's tuples that were read. */
    private int[] idsByGroupTuple = new int[0];

    private int groupTupleCount;

    AxisColumn(List<Dimension> dimensions, int[] ids) {
      this.dimensions = dimensions;
      this.ids = ids;
    }

    /** Appends the rows whose indexes in {@code tupleIndex} are in {@link #ints}. */
    void addRows(StoreDictionary source, LongIndex tupleIndex, int count) {
      if (tupleIndex.size() > groupTupleCount) {
        addTuples(source, tupleIndex);
      }
      int[] translation = idsByGroupTuple;
      for (int index = 0; index < count; index++) {
        ids[rowCount + index] = translation[ints[index]];
      }
    }

    private void addTuples(StoreDictionary source, LongIndex tupleIndex) {
      if (idsByGroupTuple.length < tupleIndex.size()) {
        idsByGroupTuple = Arrays.copyOf(idsByGroupTuple, 2 * tupleIndex.size());
      }
      int count = tupleIndex.size() - groupTupleCount;
      int[] tupleCodes = new int[count];
      Arrays.setAll(tupleCodes, index -> (int) tupleIndex.getKey(groupTupleCount + index));
      int[][] valueCodes = new int[dimensions.size()][count];
      for (int column = 0; column < valueCodes.length; column++) {
        source.projectCodes(dimensions.get(column), tupleCodes, count, valueCodes[column]);
        if (valueCodes.length > 1) {
          prefetchedBits |=
              source.prefetchValues(dimensions.get(column), valueCodes[column], count);
        }
      }
      for (int index = 0; index < count; index++) {
        int id = valueCodes.length == 1 ? values.internKey(valueCodes[0][index]) : tuples.size();
        idsByGroupTuple[groupTupleCount++] = id;
        if (id == tuples.size()) {
          tuple.setLength(0);
          for (int column = 0; column < valueCodes.length; column++) {
            writeValue(source, dimensions.get(column), valueCodes[column][index]);
          }
          tuples.addTuple(tuple.getBytes(), 0, tuple.getLength());
          valueBytes += tuple.getLength();
        }
      }
    }

    private void writeValue(StoreDictionary source, Dimension dimension, int valueCode) {
      if (dimension.isNumeric()) {
        TupleFormat.writeNumber(source.getLong(dimension, valueCode), tuple);
      } else {
        TupleFormat.writeText(source.getUtf8(dimension, valueCode), tuple);
      }
    }
  }
}
