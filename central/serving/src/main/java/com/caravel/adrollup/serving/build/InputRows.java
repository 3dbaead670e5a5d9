package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.LongIndex;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.serving.table.Axis;
import com.caravel.adrollup.serving.table.StoredSum;
import com.caravel.adrollup.serving.table.TablePartition;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.serving.table.TupleFormat;
import com.caravel.adrollup.serving.table.TupleList;
import com.caravel.adrollup.store.column.ByteOutput;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A batch of a table's input. A row is one event, or the sum of several without a negative amount.
 * Rows may come in any order, and may have equal keys. The arrays may be longer than {@code
 * rowCount}, and nobody modifies them.
 *
 * @param tuples the values of each of {@link #listKeyAxes}, which need not be distinct
 * @param keys for each of those axes, each row's index in its tuples; then a column of quarter
 *     hours since the epoch; and one of event type codes
 * @param sums by {@link StoredSum#number}, the built-in sums and any others up to the last that is
 *     not all 0
 */
@SuppressWarnings("ArrayRecordComponent")
public record InputRows(int rowCount, List<TupleList> tuples, int[][] keys, long[][] sums) {
  /** The key columns that follow those of the axes. */
  public static final int TIME_AND_TYPE_COLUMN_COUNT = 2;

  /** Rows with amounts below 2 to this power can be summed without an overflow. */
  private static final int MAX_SUMMED_BITS = 38;

  /** Returns the advertiser's axis, and then those of the table. */
  public static List<Axis> listKeyAxes(List<Dimension> dimensions) {
    return Stream.concat(
            Stream.of(new Axis(List.of(Dimension.ADVERTISER))), Axis.listAxes(dimensions).stream())
        .toList();
  }

  /** Converts {@code events}, at a speed that suits only tests and tools. */
  public static InputRows fromEvents(List<Event> events, List<Dimension> dimensions) {
    List<TupleList> tuples = new ArrayList<>();
    List<int[]> keys = new ArrayList<>();
    ByteOutput tuple = new ByteOutput();
    for (Axis axis : listKeyAxes(dimensions)) {
      TupleInterner interner = new TupleInterner();
      int[] ids = new int[events.size()];
      for (int row = 0; row < ids.length; row++) {
        tuple.setLength(0);
        for (Dimension dimension : axis.dimensions()) {
          Object value = events.get(row).getValue(dimension);
          if (value instanceof Long number) {
            TupleFormat.writeNumber(number, tuple);
          } else {
            TupleFormat.writeText(((String) value).getBytes(StandardCharsets.UTF_8), tuple);
          }
        }
        ids[row] = interner.internTuple(tuple.getBytes(), 0, tuple.getLength());
      }
      tuples.add(interner.getTuples());
      keys.add(ids);
    }
    keys.add(events.stream().mapToInt(event -> findCell(event.eventTimeMs())).toArray());
    keys.add(events.stream().mapToInt(event -> event.type().getCode()).toArray());
    int sumCount =
        events.stream()
            .flatMap(event -> event.declared().listAmounts().stream())
            .mapToInt(amount -> amount.getAmountNumber() + 2)
            .reduce(StoredSum.BUILT_IN_COUNT, Math::max);
    long[][] sums = new long[sumCount][];
    Arrays.setAll(
        sums,
        sum ->
            events.stream()
                .mapToLong(event -> sum == 0 ? 1 : event.getMeasure(Measure.ofAmount(sum - 1)))
                .toArray());
    return new InputRows(events.size(), tuples, keys.toArray(int[][]::new), sums);
  }

  /** Returns the number of the quarter hour of {@code timeMs}. */
  public static int findCell(long timeMs) {
    return (int) Math.floorDiv(timeMs, TableSpec.CELL_MS);
  }

  int[] getCells() {
    return keys[tuples.size()];
  }

  int[] getTypeCodes() {
    return keys[tuples.size() + 1];
  }

  /** Returns the advertisers that the first key column refers to. */
  long[] listAdvertisers() {
    TupleList advertisers = tuples.getFirst();
    return IntStream.range(0, advertisers.size())
        .mapToLong(id -> TupleFormat.readNumber(advertisers.getBytes(), advertisers.getStart(id)))
        .toArray();
  }

  /**
   * Passes the rows of each of {@code count} partitions by {@code dimension} to {@code consumer},
   * in order, each with only the tuples that it uses.
   */
  public void splitRows(
      List<Axis> keyAxes, Dimension dimension, int count, Consumer<InputRows> consumer) {
    if (count == 1) {
      consumer.accept(this);
      return;
    }
    int[] partitions = findPartitions(keyAxes, dimension, count);
    int[] cursors = new int[count + 1];
    for (int row = 0; row < rowCount; row++) {
      cursors[partitions[row] + 1]++;
    }
    for (int index = 0; index < count; index++) {
      cursors[index + 1] += cursors[index];
    }
    int[] order = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      order[cursors[partitions[row]]++] = row;
    }
    int[][] newIds = tuples.stream().map(list -> new int[list.size()]).toArray(int[][]::new);
    for (int index = 0, start = 0; index < count; start = cursors[index++]) {
      consumer.accept(selectRows(Arrays.copyOfRange(order, start, cursors[index]), newIds));
    }
  }

  /**
   * Returns these rows with equal keys summed, or this object if their keys are too wide. There
   * must be fewer than 2^24.
   */
  public InputRows sumRows() {
    long[] packedKeys = new long[rowCount];
    double keySpace = 1;
    for (int[] column : keys) {
      IntSummaryStatistics range = Arrays.stream(column, 0, rowCount).summaryStatistics();
      int minimum = range.getMin();
      long radix = 1L + range.getMax() - minimum;
      keySpace *= (double) radix;
      for (int row = 0; row < rowCount; row++) {
        packedKeys[row] = packedKeys[row] * radix + (column[row] - minimum);
      }
    }
    if (keySpace >= 0x1p62) {
      return this;
    }
    for (long[] column : sums) {
      for (int row = 0; row < rowCount; row++) {
        packedKeys[row] = column[row] >>> MAX_SUMMED_BITS == 0 ? packedKeys[row] : ~row;
      }
    }
    int[] targets = new int[rowCount];
    int count = LongIndex.numberKeys(packedKeys, targets).size();
    int[][] newKeys = new int[keys.length][count];
    long[][] newSums = new long[sums.length][count];
    for (int column = 0; column < keys.length; column++) {
      for (int row = 0; row < rowCount; row++) {
        newKeys[column][targets[row]] = keys[column][row];
      }
    }
    for (int sum = 0; sum < sums.length; sum++) {
      for (int row = 0; row < rowCount; row++) {
        newSums[sum][targets[row]] += sums[sum][row];
      }
    }
    return new InputRows(count, tuples, newKeys, newSums);
  }

  /** Returns each row's index among {@code count} partitions by {@code dimension}. */
  public int[] findPartitions(List<Axis> keyAxes, Dimension dimension, int count) {
    int[] partitions = new int[rowCount];
    for (int axis = 0; count > 1 && axis < keyAxes.size(); axis++) {
      if (keyAxes.get(axis).dimensions().contains(dimension)) {
        int[] partitionsById = hashTuples(keyAxes.get(axis), tuples.get(axis), dimension, count);
        int[] ids = keys[axis];
        Arrays.setAll(partitions, row -> partitionsById[ids[row]]);
      }
    }
    return partitions;
  }

  private static int[] hashTuples(Axis axis, TupleList list, Dimension dimension, int count) {
    TupleFormat format = axis.getFormat();
    int column = axis.dimensions().indexOf(dimension);
    byte[] bytes = list.getBytes();
    int[] partitions = new int[list.size()];
    for (int id = 0; id < partitions.length; id++) {
      int start = format.findColumn(bytes, list.getStart(id), column);
      int hash =
          dimension.isNumeric()
              ? GroupHash.hashLong(TupleFormat.readNumber(bytes, start))
              : GroupHash.hashText(
                  TupleFormat.readText(bytes, start, format.skipValue(bytes, start, column)));
      partitions[id] = TablePartition.findIndex(hash, count);
    }
    return partitions;
  }

  /** {@code newIds} is working memory with an element for each tuple. */
  private InputRows selectRows(int[] rows, int[][] newIds) {
    int[][] newKeys = new int[keys.length][rows.length];
    long[][] newSums = new long[sums.length][rows.length];
    for (int column = 0; column < keys.length; column++) {
      for (int index = 0; index < rows.length; index++) {
        newKeys[column][index] = keys[column][rows[index]];
      }
    }
    for (int sum = 0; sum < sums.length; sum++) {
      for (int index = 0; index < rows.length; index++) {
        newSums[sum][index] = sums[sum][rows[index]];
      }
    }
    List<TupleList> newTuples = new ArrayList<>();
    for (int axis = 0; axis < tuples.size(); axis++) {
      newTuples.add(renumberTuples(tuples.get(axis), newKeys[axis], newIds[axis]));
    }
    return new InputRows(rows.length, newTuples, newKeys, newSums);
  }

  /** Returns the tuples that {@code ids} refer to, and replaces each id by its index in those. */
  private static TupleList renumberTuples(TupleList all, int[] ids, int[] newIds) {
    TupleList used = new TupleList();
    // The elements of newIds may be left from an earlier call, so each is checked against this.
    int[] oldIds = new int[Math.min(ids.length, all.size())];
    for (int row = 0; row < ids.length; row++) {
      int id = ids[row];
      if (newIds[id] >= used.size() || oldIds[newIds[id]] != id) {
        newIds[id] = used.size();
        oldIds[used.size()] = id;
        used.addTuple(all.getBytes(), all.getStart(id), all.getEnd(id));
      }
      ids[row] = newIds[id];
    }
    return used;
  }
}
