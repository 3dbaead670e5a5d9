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
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;

/** Numbers the values of one dimension group's {@link Level}s, for a file that is being built. */
final class LevelCodes {
  /** The text limit of any dimension is below this. */
  private static final int MAX_SORTED_BYTES = 2048;

  private static final long MAX_COPIED_TEXT_BYTES = 16 << 20;

  /** An array's header, padding and reference. */
  private static final int ARRAY_OVERHEAD_BYTES = 24;

  /** An array by tuple code may have this many elements for each used tuple. */
  private static final int MAX_CODES_PER_USED_TUPLE = 8;

  private final int[][] tuplesByLevel;

  /** For each level, the code of each of the last level's codes. */
  private final int[][] codesByRank;

  private final CodeSet usedTuples;

  /** The code on the last level of each of usedTuples, by its index. */
  private final int[] ranksByIndex;

  /** The same by tuple code, or empty if few tuples are used. */
  private final int[] ranksByTuple;

  private final Map<Integer, int[]> translations = new ConcurrentHashMap<>();

  /** Numbers usedTuples, which belong to the group of axis. */
  LevelCodes(Dictionary dictionary, int axis, CodeSet usedTuples) {
    this.usedTuples = usedTuples;
    int[] tuples = usedTuples.finishSet();
    List<IntUnaryOperator> valueRanks =
        DimensionGroup.ALL.get(axis).getDimensions().stream()
            .map(dimension -> rankValues(dictionary, dimension, tuples))
            .toList();
    int levelCount = Cuboid.countLevels(axis);
    tuplesByLevel = new int[levelCount][];
    codesByRank = new int[levelCount][tuples.length];
    ranksByIndex = new int[tuples.length];
    int[] fullOrder = DigitSorter.sortItems(tuples.length, valueRanks, tuples.length);
    for (int rank = 0; rank < tuples.length; rank++) {
      ranksByIndex[fullOrder[rank]] = rank;
    }
    ranksByTuple = indexByTuple(tuples, ranksByIndex);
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
        codesByRank[level][ranksByIndex[order[index]]] = codeCount - 1;
      }
      tuplesByLevel[level] = Arrays.copyOf(levelTuples, codeCount);
    }
  }

  /** Replaces the store's tuple codes in codes[0, count) by their codes on the last level. */
  void convertToRanks(int[] codes, int count) {
    if (ranksByTuple.length > 0) {
      CodeBatch.translateCodes(codes, count, ranksByTuple);
    } else {
      usedTuples.convertToIndexes(codes, count);
      CodeBatch.translateCodes(codes, count, ranksByIndex);
    }
  }

  /** Returns the translation from one level to a level that it covers. Thread-safe. */
  int[] getTranslation(int fromLevel, int toLevel) {
    return fromLevel == codesByRank.length - 1
        ? codesByRank[toLevel]
        : translations.computeIfAbsent(
            fromLevel * codesByRank.length + toLevel,
            _ -> {
              int[] codes = tuplesByLevel[fromLevel].clone();
              convertToRanks(codes, codes.length);
              CodeBatch.translateCodes(codes, codes.length, codesByRank[toLevel]);
              return codes;
            });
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

  private static int[] indexByTuple(int[] tuples, int[] ranks) {
    int codeCount = tuples.length == 0 ? 0 : tuples[tuples.length - 1] + 1;
    int[] result = new int[codeCount / MAX_CODES_PER_USED_TUPLE <= tuples.length ? codeCount : 0];
    for (int index = 0; index < tuples.length && result.length > 0; index++) {
      result[tuples[index]] = ranks[index];
    }
    return result;
  }

  /** Returns the indexes of the distinct codes in the order of their values. */
  private static int[] sortValues(Dictionary dictionary, Dimension dimension, int[] codes) {
    if (dictionary.isImmutable()) {
      int[] ranks = new int[codes.length];
      dictionary.getValueRanks(dimension).mapCodes(codes, codes.length, ranks);
      return DigitSorter.sortItems(codes.length, List.of(item -> ranks[item]), codes.length);
    }
    return dimension.isNumeric()
        ? DigitSorter.sortItems(
            codes.length,
            DigitSorter.createLongDigits(item -> dictionary.getLong(dimension, codes[item])),
            codes.length)
        : sortTexts(dictionary, dimension, codes);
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
    CodeSet usedCodes = new CodeSet(dictionary.getValueCount(dimension));
    usedCodes.addCodes(codes, codes.length);
    int[] order = sortValues(dictionary, dimension, usedCodes.finishSet());
    int[] ranks = new int[order.length];
    for (int rank = 0; rank < order.length; rank++) {
      ranks[order[rank]] = rank;
    }
    usedCodes.convertToIndexes(codes, codes.length);
    CodeBatch.translateCodes(codes, codes.length, ranks);
    return index -> codes[index];
  }
}
