package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.model.DigitSorter;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.file.ParallelTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** An immutable {@link GroupDictionary} in a mapped file. */
final class MappedGroup extends GroupDictionary {
  /**
   * Where the parts of a group are.
   *
   * @param hashes for each tuple, the low and then the high half of its hash
   */
  record Location(PackedInts.Location hashes, List<MappedColumn.Location> columns) {}

  private final TupleLayout layout;
  private final PackedInts hashes;
  private final MappedColumn[] columns;

  MappedGroup(ByteSource source, Location location, TupleLayout layout) {
    this.layout = layout;
    hashes = new PackedInts(source, location.hashes());
    columns =
        location.columns().stream()
            .map(column -> new MappedColumn(source, column))
            .toArray(MappedColumn[]::new);
  }

  /**
   * Stores the hash of a tuple in the array for {@link Location#hashes}, and throws if it has
   * another one.
   */
  static void setHash(IntArray halves, int tupleCode, long hash) throws IOException {
    long previous = joinHalves(halves.get(2 * tupleCode), halves.get(2 * tupleCode + 1));
    check(previous == 0 || previous == hash, "translation", tupleCode);
    halves.set(2 * tupleCode, (int) hash);
    halves.set(2 * tupleCode + 1, (int) (hash >>> Integer.SIZE));
  }

  @Override
  public int getTupleCount() {
    return columns[0].getTupleCount();
  }

  @Override
  public byte[] getTuple(int tupleCode) {
    byte[][] values = new byte[columns.length][];
    Arrays.setAll(values, index -> columns[index].getValue(columns[index].getValueCode(tupleCode)));
    return layout.encodeTuple(values);
  }

  @Override
  public IntToLongFunction getTupleHashes() {
    return code -> joinHalves(hashes.mapCode(2 * code), hashes.mapCode(2 * code + 1));
  }

  @Override
  public void readTupleHashes(int[] codes, int count, long[] target) {
    int[] halves = new int[2 * count];
    for (int index = 0; index < count; index++) {
      halves[2 * index] = 2 * codes[index];
      halves[2 * index + 1] = 2 * codes[index] + 1;
    }
    hashes.mapCodes(halves, halves.length, halves);
    for (int index = 0; index < count; index++) {
      target[index] = joinHalves(halves[2 * index], halves[2 * index + 1]);
    }
  }

  @Override
  public int internTuple(byte[] tuple) {
    throw new IllegalStateException("The dictionary is immutable");
  }

  @Override
  int findTuple(byte[] tuple) {
    int[] valueCodes = new int[columns.length];
    int rarestIndex = 0;
    long minTupleCount = Long.MAX_VALUE;
    for (int index = 0; index < columns.length; index++) {
      int start = layout.findValueStart(tuple, 0, index);
      valueCodes[index] =
          columns[index].findValueCode(
              Arrays.copyOfRange(tuple, start, layout.findValueEnd(tuple, start, tuple.length)));
      long tupleCount = columns[index].findTuples(valueCodes[index]).count();
      if (tupleCount < minTupleCount) {
        minTupleCount = tupleCount;
        rarestIndex = index;
      }
    }
    return columns[rarestIndex]
        .findTuples(valueCodes[rarestIndex])
        .filter(code -> compareTuple(code, valueCodes) == 0)
        .findFirst()
        .orElse(-1);
  }

  @Override
  MappedColumn getColumn(int columnIndex) {
    return columns[columnIndex];
  }

  /** Returns false for the groups of a {@link UnionFile}. */
  boolean hasHashes() {
    return hashes.getLength() > 0;
  }

  /** Returns the tuple that has valueCodes, or -1. The tuples must be in value order. */
  int findOrderedTuple(int[] valueCodes) {
    int tuple =
        BinarySearch.findFirst(getTupleCount(), code -> compareTuple(code, valueCodes) >= 0);
    return tuple < getTupleCount() && compareTuple(tuple, valueCodes) == 0 ? tuple : -1;
  }

  /** Implements {@link Dictionary#verifyIndexes}. */
  void verifyIndexes(boolean isOrdered, ParallelTasks tasks) throws IOException {
    // If tuples and values correspond, the pass in value order also verifies the tuples' hashes,
    // and no block is decoded twice.
    boolean areValuesTuples = columns.length == 1 && columns[0].hasOneTuplePerValue();
    for (MappedColumn column : columns) {
      check(
          column.hasValidInverses() && (!isOrdered || column.ranksByCode.isIdentity()), "index", 0);
      CodeRange.processAll(
          tasks, column.getValueCount(), range -> verifyValues(column, range, areValuesTuples));
    }
    if (!areValuesTuples) {
      CodeRange.processAll(tasks, getTupleCount(), range -> verifyTuples(range, isOrdered));
    }
  }

  private int compareTuple(int tupleCode, int[] valueCodes) {
    int comparison = 0;
    for (int index = 0; index < columns.length && comparison == 0; index++) {
      comparison = Integer.compare(columns[index].getValueCode(tupleCode), valueCodes[index]);
    }
    return comparison;
  }

  private void verifyValues(MappedColumn column, CodeRange ranks, boolean areValuesTuples)
      throws IOException {
    int[] codes = new int[areValuesTuples ? ranks.getCount() : 0];
    long[] storedHashes = new long[codes.length];
    column.codesByRank.readRange(ranks.start(), codes.length, codes);
    readTupleHashes(codes, codes.length, storedHashes);
    IntFunction<byte[]> reader = column.values.createReader();
    byte[] previous = ranks.start() == 0 ? null : reader.apply(ranks.start() - 1);
    for (int rank = ranks.start(); rank < ranks.end(); rank++) {
      byte[] value = reader.apply(rank);
      check(previous == null || Arrays.compareUnsigned(previous, value) < 0, "value order", rank);
      if (areValuesTuples) {
        int row = rank - ranks.start();
        long hash = hashTuple(layout.encodeTuple(new byte[][] {value}));
        check(hash == storedHashes[row], "tuple hash", codes[row]);
      }
      previous = value;
    }
  }

  private void verifyTuples(CodeRange tuples, boolean isOrdered) throws IOException {
    int[][] projections = new int[columns.length][tuples.getCount()];
    List<IntFunction<byte[]>> readers = new ArrayList<>();
    for (int index = 0; index < columns.length; index++) {
      columns[index].projectRange(tuples.start(), tuples.getCount(), projections[index]);
      columns[index].ranksByCode.mapCodes(
          projections[index], tuples.getCount(), projections[index]);
      readers.add(columns[index].values.createReader());
    }
    int[] halves = new int[2 * tuples.getCount()];
    hashes.readRange(2 * tuples.start(), halves.length, halves);
    byte[][] values = new byte[columns.length][];
    int[] ranks = new int[columns.length];
    for (int row : orderRows(projections, isOrdered)) {
      for (int index = 0; index < columns.length; index++) {
        ranks[index] = projections[index][row];
        values[index] = readers.get(index).apply(ranks[index]);
      }
      int code = tuples.start() + row;
      long storedHash = joinHalves(halves[2 * row], halves[2 * row + 1]);
      check(hashTuple(layout.encodeTuple(values)) == storedHash, "tuple hash", code);
      check(!isOrdered || code == 0 || compareTuple(code - 1, ranks) < 0, "tuple order", code);
    }
  }

  /** Returns the rows in an order that reads the column with the most values sequentially. */
  private int[] orderRows(int[][] ranksByColumn, boolean isOrdered) {
    int[] ranks =
        ranksByColumn[
            IntStream.range(0, columns.length)
                .boxed()
                .max(Comparator.comparingInt(index -> columns[index].getValueCount()))
                .orElseThrow()];
    return DigitSorter.sortItems(
        ranks.length, isOrdered ? List.of() : List.of(row -> ranks[row]), ranks.length);
  }

  private static void check(boolean isValid, String structure, int code) throws IOException {
    if (!isValid) {
      throw new IOException(
          "A dictionary is inconsistent: invalid %s at code=%d".formatted(structure, code));
    }
  }

  private static long joinHalves(int low, int high) {
    return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
  }
}
