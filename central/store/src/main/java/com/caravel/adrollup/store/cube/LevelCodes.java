package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.DigitSorter;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.dictionary.Dictionary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Numbers the values of one dimension group's {@link Level}s, for a file that is being built. */
final class LevelCodes {
  /** The text limit of any dimension is below this. */
  private static final int MAX_SORTED_BYTES = 2048;

  private static final long MAX_COPIED_TEXT_BYTES = 16 << 20;

  /** An array's header, padding and reference. */
  private static final int ARRAY_OVERHEAD_BYTES = 24;

  private final int[][] tuplesByLevel;

  /** For each level, the code of each of the last level's codes. */
  private final int[][] codesByRank;

  /** The code on the last level of each of the store's tuples that the file has. */
  private final int[] ranksByTuple;

  private final Map<Integer, int[]> translations = new ConcurrentHashMap<>();

  /** Numbers the tuples of axis whose element of isUsed is set. */
  LevelCodes(Dictionary dictionary, int axis, boolean[] isUsed) {
    int[] tuples = IntStream.range(0, isUsed.length).filter(tuple -> isUsed[tuple]).toArray();
    List<IntUnaryOperator> valueRanks =
        DimensionGroup.ALL.get(axis).getDimensions().stream()
            .map(dimension -> rankValues(dictionary, dimension, tuples))
            .toList();
    int levelCount = Cuboid.countLevels(axis);
    tuplesByLevel = new int[levelCount][];
    codesByRank = new int[levelCount][tuples.length];
    ranksByTuple = new int[isUsed.length];
    int[] fullOrder = DigitSorter.sortItems(tuples.length, valueRanks, tuples.length);
    for (int rank = 0; rank < tuples.length; rank++) {
      ranksByTuple[tuples[fullOrder[rank]]] = rank;
    }
    for (int level = 0; level < levelCount; level++) {
      List<IntUnaryOperator> digits =
          Cuboid.listDimensions(axis, level).stream()
              .map(dimension -> valueRanks.get(dimension.getIndexInGroup()))
              .toList();
      int[] order =
          digits.equals(valueRanks.subList(0, digits.size()))
              ? fullOrder
              : DigitSorter.sortItems(tuples.length, digits, tuples.length);
      int[] levelTuples = new int[tuples.length];
      int codeCount = 0;
      for (int index = 0; index < order.length; index++) {
        if (index == 0 || DigitSorter.compareItems(digits, order[index - 1], order[index]) != 0) {
          levelTuples[codeCount++] = tuples[order[index]];
        }
        codesByRank[level][ranksByTuple[tuples[order[index]]]] = codeCount - 1;
      }
      tuplesByLevel[level] = Arrays.copyOf(levelTuples, codeCount);
    }
  }

  /** Returns the translation from the store's tuple codes to the last level. */
  int[] getRanksByTuple() {
    return ranksByTuple;
  }

  /** Returns the translation from one level to a level that it covers. Thread-safe. */
  int[] getTranslation(int fromLevel, int toLevel) {
    return fromLevel == codesByRank.length - 1
        ? codesByRank[toLevel]
        : translations.computeIfAbsent(
            fromLevel * codesByRank.length + toLevel,
            _ ->
                Arrays.stream(tuplesByLevel[fromLevel])
                    .map(tuple -> codesByRank[toLevel][ranksByTuple[tuple]])
                    .toArray());
  }

  /** Appends a table of tuples for each level. */
  List<TableLocation> writeLevels(ByteSink file) throws IOException {
    List<TableLocation> locations = new ArrayList<>();
    for (int[] tuples : tuplesByLevel) {
      TableWriter writer = new TableWriter(1, tuples.length);
      writer.startTable(file);
      for (int tuple : tuples) {
        writer.getColumn(Table.KEY_COLUMN)[writer.getPendingRowCount()] = tuple;
        writer.commitRows(1);
      }
      locations.add(writer.finishTable());
    }
    return locations;
  }

  /** The sort reads a text once for every three bytes, so it gets heap copies of as many as fit. */
  private static int[] sortTexts(Dictionary dictionary, Dimension dimension, int[] codes) {
    List<byte[]> copies = new ArrayList<>();
    long byteCount = 0;
    while (copies.size() < codes.length && byteCount < MAX_COPIED_TEXT_BYTES) {
      copies.add(dictionary.getUtf8(dimension, codes[copies.size()]));
      byteCount += ARRAY_OVERHEAD_BYTES + copies.getLast().length;
    }
    return DigitSorter.sortTexts(
        codes.length,
        item ->
            item < copies.size() ? copies.get(item) : dictionary.getUtf8(dimension, codes[item]),
        MAX_SORTED_BYTES);
  }

  /** Returns a function from an index of tuples to the rank of that tuple's value of dimension. */
  private static IntUnaryOperator rankValues(
      Dictionary dictionary, Dimension dimension, int[] tuples) {
    int[] codes = new int[tuples.length];
    dictionary.projectCodes(dimension, tuples, tuples.length, codes);
    BitSet usedCodes = new BitSet();
    Arrays.stream(codes).forEach(usedCodes::set);
    int[] distinct = usedCodes.stream().toArray();
    int[] order =
        dimension.isNumeric()
            ? DigitSorter.sortItems(
                distinct.length,
                DigitSorter.createLongDigits(item -> dictionary.getLong(dimension, distinct[item])),
                distinct.length)
            : sortTexts(dictionary, dimension, distinct);
    int[] ranksByCode = new int[usedCodes.length()];
    for (int rank = 0; rank < order.length; rank++) {
      ranksByCode[distinct[order[rank]]] = rank;
    }
    CodeBatch.translateCodes(codes, codes.length, ranksByCode);
    return index -> codes[index];
  }
}
