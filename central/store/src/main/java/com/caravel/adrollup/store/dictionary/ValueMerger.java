package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.model.DigitSorter;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.SpillArena;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Merges selected values of several {@link Column}s into {@link SortedValues}. A mapped column is
 * one sorted run, and any other is sorted in several. Ranges of values are then merged in parallel.
 * The arena holds the positions of values, and the heap only a few values at a time.
 */
final class ValueMerger {
  private static final int VALUES_PER_RANGE = 1 << 17;

  private final ParallelTasks tasks;
  private final SpillArena arena;
  private final List<Run> runs = new ArrayList<>();

  /** Where each run starts in the concatenation of all runs. */
  private int[] runStarts = new int[1];

  /**
   * Values of one column, in order.
   *
   * @param translation receives the new rank of each of codes
   */
  private record Run(Column column, IntArray codes, IntArray translation) {
    /** Returns one thread's function from a position in codes to its value. */
    IntFunction<byte[]> createReader() {
      if (column instanceof MappedColumn mapped) {
        IntFunction<byte[]> reader = mapped.values.createReader();
        return position -> reader.apply(mapped.ranksByCode.mapCode(codes.get(position)));
      }
      return new ReadAheadReader(column, codes);
    }
  }

  /**
   * Reads the values of codes by position. They are scattered in memory, so consecutive positions
   * are read together, which overlaps their cache misses.
   */
  private static final class ReadAheadReader implements IntFunction<byte[]> {
    private static final int READ_AHEAD_COUNT = 32;

    private final Column column;
    private final IntArray codes;
    private byte[][] values = {};
    private int startPosition;

    /** Keeps the loads of the prefetch alive. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    ReadAheadReader(Column column, IntArray codes) {
      this.column = column;
      this.codes = codes;
    }

    @Override
    public byte[] apply(int position) {
      int endPosition = startPosition + values.length;
      if (position < startPosition || position >= endPosition) {
        int count = position == endPosition ? READ_AHEAD_COUNT : 1;
        int[] valueCodes = codes.copyRange(position, Math.min(codes.getLength(), position + count));
        prefetchedSum = column.prefetchValues(valueCodes, valueCodes.length);
        values = new byte[valueCodes.length][];
        for (int index = 0; index < values.length; index++) {
          values[index] = column.getValue(valueCodes[index]);
        }
        startPosition = position;
      }
      return values[position - startPosition];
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

  ValueMerger(ParallelTasks tasks, SpillArena arena) {
    this.arena = arena;
    this.tasks = tasks;
  }

  /**
   * Adds the values of column whose codes are in usedCodes, and returns the array in which {@link
   * #writeValues} will set their ranks.
   */
  IntArray addValues(Column column, BitSet usedCodes) throws IOException {
    IntArray translation = arena.allocateArray(usedCodes.length());
    int usedCount = usedCodes.cardinality();
    if (usedCount > 0 && column instanceof MappedColumn mapped) {
      IntArray codes = arena.allocateArray(usedCount);
      int position = 0;
      for (CodeRange ranks : CodeRange.listRanges(mapped.getValueCount())) {
        int[] rangeCodes = new int[ranks.getCount()];
        mapped.codesByRank.readRange(ranks.start(), rangeCodes.length, rangeCodes);
        for (int code : rangeCodes) {
          if (usedCodes.get(code)) {
            codes.set(position++, code);
          }
        }
      }
      runs.add(new Run(column, codes, translation));
    } else {
      PrimitiveIterator.OfInt iterator = usedCodes.stream().iterator();
      for (CodeRange range : CodeRange.listRanges(usedCount)) {
        IntArray codes = arena.allocateArray(range.getCount());
        codes.setAll(_ -> iterator.nextInt());
        runs.add(new Run(column, codes, translation));
      }
    }
    return translation;
  }

  /** Appends the distinct values to file. Call it once. */
  SortedValues.Location writeValues(ByteSink file) throws IOException {
    tasks.processAll(
        runs.stream().filter(run -> run.column() instanceof AppendableColumn).toList(),
        ValueMerger::sortRun);
    runStarts = new int[runs.size() + 1];
    for (int index = 0; index < runs.size(); index++) {
      runStarts[index + 1] = Math.addExact(runStarts[index], runs.get(index).codes().getLength());
    }
    List<ValueRange> ranges = listValueRanges();
    IntArray origins = arena.allocateArray(runStarts[runs.size()]);
    tasks.processAll(ranges, range -> range.mergeRuns(origins));
    int count = 0;
    for (ValueRange range : ranges) {
      range.firstRank = count;
      for (int rank = 0; rank < range.distinctCount; rank++) {
        origins.set(count++, origins.get(range.originsStart + rank));
      }
    }
    tasks.processAll(ranges, ValueRange::finishRanks);
    SortedValues.Location location =
        new SortedValuesWriter(count, () -> createReader(origins), arena).writeValues(file, tasks);
    arena.freeArray(origins);
    runs.forEach(run -> arena.freeArray(run.codes()));
    runs.clear();
    return location;
  }

  private static void sortRun(Run run) {
    int[] codes = run.codes().copyRange(0, run.codes().getLength());
    int[] order =
        DigitSorter.sortTexts(
            Arrays.stream(codes).mapToObj(run.column()::getValue).toArray(byte[][]::new));
    run.codes().setAll(position -> codes[order[position]]);
  }

  /** Divides all values at evenly spaced ones of the longest run. */
  private List<ValueRange> listValueRanges() {
    long rangeCount =
        runs.stream().mapToLong(run -> run.codes().getLength()).sum() / VALUES_PER_RANGE + 1;
    List<ValueRange> ranges = new ArrayList<>();
    byte[] low = new byte[0];
    for (long index = 1; index < rangeCount; index++) {
      Run longest = Collections.max(runs, Comparator.comparingInt(run -> run.codes().getLength()));
      byte[] high =
          longest.createReader().apply((int) (longest.codes().getLength() * index / rangeCount));
      ranges.add(new ValueRange(low, high));
      low = high;
    }
    ranges.add(new ValueRange(low, null));
    return ranges;
  }

  private IntFunction<byte[]> createReader(IntArray origins) {
    List<IntFunction<byte[]>> readers = runs.stream().map(Run::createReader).toList();
    return rank -> {
      int found = Arrays.binarySearch(runStarts, origins.get(rank));
      int runIndex = found >= 0 ? found : -found - 2;
      return readers.get(runIndex).apply(origins.get(rank) - runStarts[runIndex]);
    };
  }

  /** The values in [low, high), or from low if high is null. */
  private final class ValueRange {
    private final byte[] low;
    private final byte @Nullable [] high;
    private final int[] startPositions = new int[runs.size()];
    private final int[] endPositions = new int[runs.size()];

    /** The number of positions below low, so that the origins of ranges do not overlap. */
    int originsStart;

    int distinctCount;
    int firstRank;

    ValueRange(byte[] low, byte @Nullable [] high) {
      this.low = low;
      this.high = high;
    }

    /**
     * Sets the translations to ranks within this range. For each distinct value, it stores one of
     * its positions in the concatenation of all runs in origins, from originsStart.
     */
    void mergeRuns(IntArray origins) {
      PriorityQueue<Cursor> cursors = openCursors();
      originsStart = Arrays.stream(startPositions).sum();
      byte[] previous = null;
      while (!cursors.isEmpty()) {
        Cursor cursor = cursors.remove();
        if (!Arrays.equals(previous, cursor.value)) {
          previous = cursor.value;
          origins.set(originsStart + distinctCount++, runStarts[cursor.runIndex] + cursor.position);
        }
        Run run = runs.get(cursor.runIndex);
        run.translation().set(run.codes().get(cursor.position), distinctCount - 1);
        if (++cursor.position < endPositions[cursor.runIndex]) {
          cursor.value = cursor.reader.apply(cursor.position);
          cursors.add(cursor);
        }
      }
    }

    /** Adds firstRank to the translations. */
    void finishRanks() {
      for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
        Run run = runs.get(runIndex);
        for (int position = startPositions[runIndex];
            position < endPositions[runIndex];
            position++) {
          run.translation().addAndGet(run.codes().get(position), firstRank);
        }
      }
    }

    private PriorityQueue<Cursor> openCursors() {
      PriorityQueue<Cursor> cursors = new PriorityQueue<>();
      for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
        IntFunction<byte[]> reader = runs.get(runIndex).createReader();
        int length = runs.get(runIndex).codes().getLength();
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
