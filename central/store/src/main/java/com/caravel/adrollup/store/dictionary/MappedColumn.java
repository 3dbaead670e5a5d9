package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.file.IntArraySorter;
import com.caravel.adrollup.store.file.SpillArena;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A {@link Column} in a mapped file. */
final class MappedColumn implements Column {
  /**
   * Where the parts of a column are.
   *
   * @param ranksByCode the rank in values of each value code
   * @param codesByRank the inverse of that
   * @param projection the value code of each tuple
   * @param tuplesByValue all tuple codes, ordered by their value codes
   */
  record Location(
      SortedValues.Location values,
      PackedInts.Location ranksByCode,
      PackedInts.Location codesByRank,
      PackedInts.Location projection,
      PackedInts.Location tuplesByValue) {}

  final SortedValues values;
  final PackedInts ranksByCode;
  final PackedInts codesByRank;
  private final PackedInts projection;
  private final PackedInts tuplesByValue;

  MappedColumn(ByteSource source, Location location) {
    values = new SortedValues(source, location.values());
    ranksByCode = new PackedInts(source, location.ranksByCode());
    codesByRank = new PackedInts(source, location.codesByRank());
    projection = new PackedInts(source, location.projection());
    tuplesByValue = new PackedInts(source, location.tuplesByValue());
  }

  /** Appends the arrays of a column whose values have been written. */
  static Location writeColumn(
      ByteSink file,
      SortedValues.Location values,
      IntArray ranksByCode,
      IntArray projection,
      SpillArena arena)
      throws IOException {
    return new Location(
        values,
        PackedInts.writeArray(file, ranksByCode),
        writeInverse(file, ranksByCode, arena),
        PackedInts.writeArray(file, projection),
        writeInverse(file, projection, arena));
  }

  /** Works like {@link #writeColumn}, for a column whose value codes are their ranks. */
  static Location writeOrderedColumn(
      ByteSink file, SortedValues.Location values, IntArray projection, SpillArena arena)
      throws IOException {
    PackedInts.Location identity = PackedInts.Location.createIdentity(values.count());
    return new Location(
        values,
        identity,
        identity,
        PackedInts.writeArray(file, projection),
        writeInverse(file, projection, arena));
  }

  /** Returns whether the two arrays that {@link #writeColumn} derives are right. */
  boolean hasValidInverses() {
    return isInverse(codesByRank, ranksByCode) && isInverse(tuplesByValue, projection);
  }

  /** Returns whether each value has one tuple, with the same code. */
  boolean hasOneTuplePerValue() {
    return projection.isIdentity() && getTupleCount() == getValueCount();
  }

  int getTupleCount() {
    return projection.getLength();
  }

  @Override
  public int getValueCount() {
    return values.getCount();
  }

  @Override
  public byte[] getValue(int valueCode) {
    return values.getValue(ranksByCode.mapCode(valueCode));
  }

  @Override
  public int prefetchValues(int[] valueCodes, int count) {
    int[] ranks = new int[count];
    ranksByCode.mapCodes(valueCodes, count, ranks);
    return values.prefetchRanks(ranks);
  }

  @Override
  public int findValueCode(byte[] value) {
    int rank = values.findRank(value);
    return rank < 0 ? -1 : codesByRank.mapCode(rank);
  }

  /** Applies {@link #findValueCode} to each of texts. */
  int[] findValueCodes(byte[][] texts) {
    return Arrays.stream(values.findRanks(texts))
        .map(rank -> rank < 0 ? -1 : codesByRank.mapCode(rank))
        .toArray();
  }

  @Override
  public int getValueCode(int tupleCode) {
    return projection.mapCode(tupleCode);
  }

  @Override
  public void projectCodes(int[] tupleCodes, int count, int[] valueCodes) {
    projection.mapCodes(tupleCodes, count, valueCodes);
  }

  @Override
  public void projectRange(int startTuple, int count, int[] valueCodes) {
    projection.readRange(startTuple, count, valueCodes);
  }

  @Override
  public IntStream findTuples(int valueCode) {
    return IntStream.range(countTuplesBelow(valueCode), countTuplesBelow(valueCode + 1))
        .map(tuplesByValue::mapCode);
  }

  private int countTuplesBelow(int valueCode) {
    return BinarySearch.findFirst(
        tuplesByValue.getLength(),
        index -> getValueCode(tuplesByValue.mapCode(index)) >= valueCode);
  }

  /** Appends the indexes of keys, in a stable order by key. */
  private static PackedInts.Location writeInverse(ByteSink file, IntArray keys, SpillArena arena)
      throws IOException {
    IntArray indexes = IntArraySorter.sortIndexes(arena, keys.getLength(), List.of(keys));
    PackedInts.Location location = PackedInts.writeArray(file, indexes);
    arena.freeArray(indexes);
    return location;
  }

  /**
   * If the pairs of key and index ascend strictly, every index occurs once, in the stable order.
   */
  private boolean isInverse(PackedInts inverse, PackedInts keys) {
    long previousPair = -1;
    for (CodeRange range : CodeRange.listRanges(inverse.getLength())) {
      int[] indexes = new int[range.getCount()];
      inverse.readRange(range.start(), indexes.length, indexes);
      if (Arrays.stream(indexes).anyMatch(index -> index < 0 || index >= keys.getLength())) {
        return false;
      }
      int[] rangeKeys = new int[indexes.length];
      keys.mapCodes(indexes, indexes.length, rangeKeys);
      for (int row = 0; row < indexes.length; row++) {
        long pair = ((long) rangeKeys[row] << Integer.SIZE) | indexes[row];
        if (pair <= previousPair || rangeKeys[row] >= getValueCount()) {
          return false;
        }
        previousPair = pair;
      }
    }
    return inverse.getLength() == keys.getLength();
  }
}
