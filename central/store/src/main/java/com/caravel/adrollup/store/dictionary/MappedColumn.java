package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.ByteSource;
import java.io.IOException;
import java.util.Arrays;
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
      ByteSink file, SortedValues.Location values, int[] ranksByCode, int[] projection)
      throws IOException {
    return new Location(
        values,
        PackedInts.writeArray(file, ranksByCode),
        PackedInts.writeArray(file, sortIndexes(ranksByCode, values.count())),
        PackedInts.writeArray(file, projection),
        PackedInts.writeArray(file, sortIndexes(projection, values.count())));
  }

  /** Returns whether the two arrays that {@link #writeColumn} derives are right. */
  boolean hasValidInverses() {
    return Arrays.equals(sortIndexes(ranksByCode.toArray(), getValueCount()), codesByRank.toArray())
        && Arrays.equals(
            sortIndexes(projection.toArray(), getValueCount()), tuplesByValue.toArray());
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
  public int findValueCode(byte[] value) {
    int rank = values.findRank(value);
    return rank < 0 ? -1 : codesByRank.mapCode(rank);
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

  /** Returns the indexes of keys, which are below keyCount, in a stable order by key. */
  private static int[] sortIndexes(int[] keys, int keyCount) {
    int[] starts = new int[keyCount + 1];
    for (int key : keys) {
      starts[key + 1]++;
    }
    for (int key = 0; key < keyCount; key++) {
      starts[key + 1] += starts[key];
    }
    int[] indexes = new int[keys.length];
    for (int index = 0; index < keys.length; index++) {
      indexes[starts[keys[index]]++] = index;
    }
    return indexes;
  }
}
