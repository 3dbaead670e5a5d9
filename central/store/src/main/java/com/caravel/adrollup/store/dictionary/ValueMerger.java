package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.model.DigitSorter;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.file.ParallelTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges selected values of several {@link Column}s into {@link SortedValues}. A mapped column is
 * one sorted run, and any other is sorted in several. Ranges of values are then merged in parallel.
 * The heap holds the positions of values, and only a few values at a time.
 */
final class ValueMerger {
  private static final int VALUES_PER_RANGE = 1 << 17;

  private final ParallelTasks tasks;
  private final List<Run> runs = new ArrayList<>();

  /** Where each run starts in the concatenation of all runs. */
  private int[] runStarts = new int[1];

  /**
   * Values of one column, in order.
   *
   * @param translation receives the new rank of each of codes
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Run(Column column, int[] codes, int[] translation) {
    /** Returns one thread's function from a position in codes to its value. */
    IntFunction<byte[]> createReader() {
      if (column instanceof MappedColumn mapped) {
        IntFunction<byte[]> reader = mapped.values.createReader();
        return position -> reader.apply(mapped.ranksByCode.mapCode(codes[position]));
      }
      return position -> column.getValue(codes[position]);
    }
  }

  /** A position in a run, and its value. */
  private static final class Cursor implements Comparable<Cursor> {
    final int runIndex;
    final IntFunction<byte[]> reader;
    int position;
    byte[] value;

    Cursor(int runIndex, IntFunction<byte[]> reader, int position) {
      this.runIndex = runIndex;
      this.reader = reader;
      this.position = position;
      value = reader.apply(position);
    }

    @Override
    public int compareTo(Cursor other) {
      return Arrays.compareUnsigned(value, other.value);
    }
  }

  ValueMerger(ParallelTasks tasks) {
    this.tasks = tasks;
  }

  /**
   * Adds the values of column whose codes are in usedCodes, and returns the array in which {@link
   * #writeValues} will set their ranks.
   */
  int[] addValues(Column column, BitSet usedCodes) {
    int[] translation = new int[usedCodes.length()];
    if (column instanceof MappedColumn mapped) {
      int[] codes = mapped.codesByRank.toArray();
      if (usedCodes.cardinality() < codes.length) {
        codes = Arrays.stream(codes).filter(usedCodes::get).toArray();
      }
      runs.add(new Run(column, codes, translation));
    } else {
      int[] codes = usedCodes.stream().toArray();
      for (CodeRange range : CodeRange.listRanges(codes.length)) {
        runs.add(
            new Run(column, Arrays.copyOfRange(codes, range.start(), range.end()), translation));
      }
    }
    return translation;
  }

  /** Appends the distinct values to file. Call it once. */
  SortedValues.Location writeValues(ByteSink file) throws IOException {
    tasks.processAll(
        runs.stream().filter(run -> run.column() instanceof AppendableColumn).toList(),
        ValueMerger::sortRun);
    runs.removeIf(run -> run.codes().length == 0);
    runStarts = new int[runs.size() + 1];
    for (int index = 0; index < runs.size(); index++) {
      runStarts[index + 1] = Math.addExact(runStarts[index], runs.get(index).codes().length);
    }
    List<ValueRange> ranges = listValueRanges();
    tasks.processAll(ranges, ValueRange::mergeRuns);
    int count = 0;
    for (ValueRange range : ranges) {
      range.firstRank = count;
      count = Math.addExact(count, range.origins.length);
    }
    int[] origins = new int[count];
    tasks.processAll(ranges, range -> range.finishRanks(origins));
    SortedValues.Location location =
        new SortedValuesWriter(count, () -> createReader(origins)).writeValues(file, tasks);
    runs.clear();
    return location;
  }

  private static void sortRun(Run run) {
    int[] codes = run.codes().clone();
    int[] order =
        DigitSorter.sortTexts(
            Arrays.stream(codes).mapToObj(run.column()::getValue).toArray(byte[][]::new));
    Arrays.setAll(run.codes(), position -> codes[order[position]]);
  }

  /** Divides all values at evenly spaced ones of the longest run. */
  private List<ValueRange> listValueRanges() {
    long rangeCount =
        runs.stream().mapToLong(run -> run.codes().length).sum() / VALUES_PER_RANGE + 1;
    List<ValueRange> ranges = new ArrayList<>();
    byte[] low = new byte[0];
    for (long index = 1; index < rangeCount; index++) {
      Run longest = Collections.max(runs, Comparator.comparingInt(run -> run.codes().length));
      byte[] high =
          longest.createReader().apply((int) (longest.codes().length * index / rangeCount));
      ranges.add(new ValueRange(low, high));
      low = high;
    }
    ranges.add(new ValueRange(low, null));
    return ranges;
  }

  private IntFunction<byte[]> createReader(int[] origins) {
    List<IntFunction<byte[]>> readers = runs.stream().map(Run::createReader).toList();
    return rank -> {
      int found = Arrays.binarySearch(runStarts, origins[rank]);
      int runIndex = found >= 0 ? found : -found - 2;
      return readers.get(runIndex).apply(origins[rank] - runStarts[runIndex]);
    };
  }

  /** The values in [low, high), or from low if high is null. */
  private final class ValueRange {
    private final byte[] low;
    private final byte @Nullable [] high;
    private final int[] startPositions = new int[runs.size()];
    private final int[] endPositions = new int[runs.size()];

    /** For each distinct value, one of its positions in the concatenation of all runs. */
    int[] origins = new int[0];

    int firstRank;

    ValueRange(byte[] low, byte @Nullable [] high) {
      this.low = low;
      this.high = high;
    }

    /** Sets origins, and the translations to ranks within this range. */
    void mergeRuns() {
      PriorityQueue<Cursor> cursors = openCursors();
      IntStream.Builder distinct = IntStream.builder();
      byte[] previous = null;
      for (int rank = -1; !cursors.isEmpty(); ) {
        Cursor cursor = cursors.remove();
        if (!Arrays.equals(previous, cursor.value)) {
          previous = cursor.value;
          distinct.add(runStarts[cursor.runIndex] + cursor.position);
          rank++;
        }
        Run run = runs.get(cursor.runIndex);
        run.translation()[run.codes()[cursor.position]] = rank;
        if (++cursor.position < endPositions[cursor.runIndex]) {
          cursor.value = cursor.reader.apply(cursor.position);
          cursors.add(cursor);
        }
      }
      origins = distinct.build().toArray();
    }

    /** Adds firstRank to the translations, and moves origins to allOrigins. */
    void finishRanks(int[] allOrigins) {
      for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
        Run run = runs.get(runIndex);
        for (int position = startPositions[runIndex];
            position < endPositions[runIndex];
            position++) {
          run.translation()[run.codes()[position]] += firstRank;
        }
      }
      System.arraycopy(origins, 0, allOrigins, firstRank, origins.length);
      origins = new int[0];
    }

    private PriorityQueue<Cursor> openCursors() {
      PriorityQueue<Cursor> cursors = new PriorityQueue<>();
      for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
        IntFunction<byte[]> reader = runs.get(runIndex).createReader();
        int length = runs.get(runIndex).codes().length;
        startPositions[runIndex] = countValuesBelow(low, reader, length);
        endPositions[runIndex] = high == null ? length : countValuesBelow(high, reader, length);
        if (startPositions[runIndex] < endPositions[runIndex]) {
          cursors.add(new Cursor(runIndex, reader, startPositions[runIndex]));
        }
      }
      return cursors;
    }

    private static int countValuesBelow(byte[] bound, IntFunction<byte[]> reader, int length) {
      return BinarySearch.findFirst(
          length, position -> Arrays.compareUnsigned(reader.apply(position), bound) >= 0);
    }
  }
}
