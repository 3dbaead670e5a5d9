package com.caravel.adrollup.serving.dictionary;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.LongColumn;
import com.caravel.adrollup.engine.result.LongIndex;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.TextColumn;
import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.serving.table.TupleFormat;
import com.caravel.adrollup.serving.table.TupleList;
import com.caravel.adrollup.store.column.ByteOutput;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The distinct values of one column of a {@link TupleDictionary}. A value's <i>rank</i> is its
 * index in ascending order. Thread-safe.
 */
public final class ColumnValues {
  private final byte[] bytes;
  private final boolean isNumeric;
  private final int[] ranksByCode;
  private final RangeExtrema extrema;

  /** By rank, where the encoded value is in {@link #bytes}. */
  private final int[] starts;

  private final int[] ends;
  private volatile int @Nullable [] hashes;

  ColumnValues(TupleFormat format, TupleList tuples, int column) {
    bytes = tuples.getBytes();
    isNumeric = format.isNumeric(column);
    int[] startsByCode = new int[tuples.size()];
    int[] endsByCode = new int[tuples.size()];
    Arrays.setAll(startsByCode, code -> format.findColumn(bytes, tuples.getStart(code), column));
    Arrays.setAll(endsByCode, code -> format.skipValue(bytes, startsByCode[code], column));
    int[] sortedCodes =
        column == 0
            ? IntStream.range(0, tuples.size()).toArray()
            : TupleList.sortRanges(bytes, startsByCode, endsByCode);
    ranksByCode = new int[tuples.size()];
    int[] codesByRank = new int[tuples.size()];
    int count = 0;
    for (int code : sortedCodes) {
      int last = codesByRank[Math.max(0, count - 1)];
      if (count == 0
          || !Arrays.equals(
              bytes,
              startsByCode[last],
              endsByCode[last],
              bytes,
              startsByCode[code],
              endsByCode[code])) {
        codesByRank[count++] = code;
      }
      ranksByCode[code] = count - 1;
    }
    starts = Arrays.stream(codesByRank, 0, count).map(code -> startsByCode[code]).toArray();
    ends = Arrays.stream(codesByRank, 0, count).map(code -> endsByCode[code]).toArray();
    extrema = new RangeExtrema(ranksByCode);
  }

  public int getValueCount() {
    return starts.length;
  }

  /** Returns the rank of each tuple's value. The caller must not modify it. */
  public int[] getRanksByCode() {
    return ranksByCode;
  }

  /** Returns the extrema of {@link #getRanksByCode}. */
  public RangeExtrema getExtrema() {
    return extrema;
  }

  /** Returns the rank of an encoded value, or -1 minus the number of lower values. */
  public int findRank(ByteOutput value) {
    int rank = BinarySearch.findFirst(starts.length, index -> compareValue(index, value) >= 0);
    return rank < starts.length && compareValue(rank, value) == 0 ? rank : -1 - rank;
  }

  /** Applies {@link #findRank} to a key of {@code rows}, once for each distinct value. */
  public int[] findRanks(PartialResult rows, int keyIndex) {
    LongIndex distinct = new LongIndex();
    ByteOutput value = new ByteOutput();
    int[] distinctRanks = new int[rows.getRowCount()];
    int[] ranks = new int[rows.getRowCount()];
    for (int row = 0; row < ranks.length; row++) {
      int knownCount = distinct.size();
      int index =
          distinct.internKey(
              rows.getKeyColumn(keyIndex) instanceof TextColumn texts
                  ? texts.getCode(row)
                  : rows.getLongKey(keyIndex, row));
      if (index == knownCount) {
        value.setLength(0);
        TupleFormat.writeKey(rows, keyIndex, row, value);
        distinctRanks[index] = findRank(value);
      }
      ranks[row] = distinctRanks[index];
    }
    return ranks;
  }

  public long getNumber(int rank) {
    return TupleFormat.readNumber(bytes, starts[rank]);
  }

  public byte[] getText(int rank) {
    return TupleFormat.readText(bytes, starts[rank], ends[rank]);
  }

  /** Returns the values of {@code ranks}, and passes the size of strings to memoryReserver. */
  public KeyColumn materializeRanks(int[] ranks, LongConsumer memoryReserver) {
    return isNumeric
        ? new LongColumn(Arrays.stream(ranks).mapToLong(this::getNumber).toArray())
        : TextColumn.fromCodes(ranks, this::getText, memoryReserver);
  }

  /** Returns, by rank, the terms of {@link GroupHash}. The caller must not modify them. */
  public int[] getHashes() {
    int[] computed = hashes;
    if (computed == null) {
      computed = new int[starts.length];
      Arrays.setAll(
          computed,
          rank ->
              isNumeric ? GroupHash.hashLong(getNumber(rank)) : GroupHash.hashText(getText(rank)));
      hashes = computed;
    }
    return computed;
  }

  /** Returns a number itself, and a 64-bit hash of a string. */
  public long hashToLong(int rank) {
    return isNumeric ? getNumber(rank) : GroupHash.hashTextToLong(getText(rank));
  }

  private int compareValue(int rank, ByteOutput value) {
    return Arrays.compareUnsigned(
        bytes, starts[rank], ends[rank], value.getBytes(), 0, value.getLength());
  }
}
