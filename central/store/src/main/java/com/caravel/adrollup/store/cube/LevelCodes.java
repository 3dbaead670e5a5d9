package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.dictionary.CodeMapping;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.file.IntArraySorter;
import com.caravel.adrollup.store.file.SpillArena;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Numbers the values of one dimension group's {@link Level}s, for a file that is being built. */
final class LevelCodes {

  /** An array by tuple code may have this many elements for each used tuple. */
  private static final int MAX_CODES_PER_USED_TUPLE = 8;

  static final int BATCH_SIZE = 1 << 12;

  private final SpillArena arena;
  private final IntArray[] tuplesByLevel;

  /** For each level, the code of each of the last level's codes. */
  private final IntArray[] codesByRank;

  private final CodeSet usedTuples;

  /** The code on the last level of each of usedTuples, by its index. */
  private final IntArray ranksByIndex;

  /** The same by tuple code, or empty if few tuples are used. */
  private final IntArray ranksByTuple;

  private final Map<Integer, IntArray> translations = new ConcurrentHashMap<>();

  private final Map<ForeignLevel, IntArray> foreignTranslations = new ConcurrentHashMap<>();

  private record ForeignLevel(Level source, int toLevel) {}

  /**
   * Numbers usedTuples, which belong to the group of axis. Valid until arena is closed.
   *
   * @param sortsValues if false, the dictionary's value codes give the order, and no value is read
   */
  LevelCodes(
      Dictionary dictionary, int axis, CodeSet usedTuples, boolean sortsValues, SpillArena arena)
      throws IOException {
    this.arena = arena;
    this.usedTuples = usedTuples;
    IntArray tuples = usedTuples.finishSet(arena);
    int tupleCount = tuples.getLength();
    List<IntArray> valueRanks = new ArrayList<>();
    for (Dimension dimension : DimensionGroup.ALL.get(axis).getDimensions()) {
      valueRanks.add(rankValues(dictionary, dimension, tuples, sortsValues));
    }
    int levelCount = Cuboid.countLevels(axis);
    tuplesByLevel = new IntArray[levelCount];
    codesByRank = new IntArray[levelCount];
    IntArray fullOrder =
        IntArraySorter.sortIndexes(
            arena, tupleCount, dictionary.isOrdered() ? List.of() : valueRanks);
    ranksByIndex = arena.allocateArray(tupleCount);
    for (int rank = 0; rank < tupleCount; rank++) {
      ranksByIndex.set(fullOrder.get(rank), rank);
    }
    ranksByTuple = indexByTuple(tuples, ranksByIndex);
    for (int level = 0; level < levelCount; level++) {
      List<IntArray> digits =
          Cuboid.listDimensions(axis, level).stream()
              .map(dimension -> valueRanks.get(dimension.getIndexInGroup()))
              .toList();
      if (Cuboid.isPrefix(axis, level)) {
        numberLevel(level, tuples, digits, fullOrder);
      } else {
        IntArray order = IntArraySorter.sortIndexes(arena, tupleCount, digits);
        numberLevel(level, tuples, digits, order);
        arena.freeArray(order);
      }
    }
    valueRanks.forEach(arena::freeArray);
    arena.freeArray(fullOrder);
    arena.freeArray(tuples);
  }

  /** Sets the arrays of level. The indexes of tuples are in order, sorted by digits. */
  private void numberLevel(int level, IntArray tuples, List<IntArray> digits, IntArray order)
      throws IOException {
    IntArray[] columns = digits.toArray(IntArray[]::new);
    int[] previousDigits = new int[columns.length];
    IntArray codes = arena.allocateArray(tuples.getLength());
    IntArray levelTuples = arena.allocateArray(tuples.getLength());
    int codeCount = 0;
    // Each step is a loop of its own over a batch, so that its cache misses overlap.
    for (int start = 0; start < order.getLength(); start += BATCH_SIZE) {
      int[] indexes = order.copyRange(start, Math.min(order.getLength(), start + BATCH_SIZE));
      int[] differences = new int[indexes.length];
      differences[0] = start == 0 ? 1 : 0;
      for (int column = 0; column < columns.length; column++) {
        int[] values = gatherValues(columns[column], indexes);
        differences[0] |= values[0] ^ previousDigits[column];
        for (int position = 1; position < values.length; position++) {
          differences[position] |= values[position] ^ values[position - 1];
        }
        previousDigits[column] = values[values.length - 1];
      }
      int[] batchTuples = gatherValues(tuples, indexes);
      int[] ranks = gatherValues(ranksByIndex, indexes);
      for (int position = 0; position < indexes.length; position++) {
        if (differences[position] != 0) {
          levelTuples.set(codeCount++, batchTuples[position]);
        }
        codes.set(ranks[position], codeCount - 1);
      }
    }
    codesByRank[level] = codes;

    tuplesByLevel[level] = arena.truncateArray(levelTuples, codeCount);
  }

  private static int[] gatherValues(IntArray values, int[] indexes) {
    int[] result = indexes.clone();
    values.translateCodes(result, result.length);
    return result;
  }

  /** Replaces the store's tuple codes in codes[0, count) by their codes on the last level. */
  void convertToRanks(int[] codes, int count) {
    if (ranksByTuple.getLength() > 0) {
      ranksByTuple.translateCodes(codes, count);
    } else {
      usedTuples.convertToIndexes(codes, count);
      ranksByIndex.translateCodes(codes, count);
    }
  }

  int getCodeCount(int level) {
    return tuplesByLevel[level].getLength();
  }

  /** Returns the translation from one level to a level that it covers. Thread-safe. */
  IntArray getTranslation(int fromLevel, int toLevel) {
    return fromLevel == codesByRank.length - 1
        ? codesByRank[toLevel]
        : translations.computeIfAbsent(
            fromLevel * codesByRank.length + toLevel,
            _ ->
                createTranslation(
                    getCodeCount(fromLevel), tuplesByLevel[fromLevel]::copyRange, toLevel));
  }

  /** Works like the other overload, from a level of another file whose tuples are all used. */
  IntArray getTranslation(Level source, int toLevel) {
    return foreignTranslations.computeIfAbsent(
        new ForeignLevel(source, toLevel),
        _ -> createTranslation(source.getCodeCount(), source::readTuples, toLevel));
  }

  /** Returns the code on toLevel of each of the tuples, whose ranges rangeReader returns. */
  private IntArray createTranslation(
      int tupleCount, BiFunction<Integer, Integer, int[]> rangeReader, int toLevel) {
    try {
      IntArray translation = arena.allocateArray(tupleCount);
      for (int start = 0; start < tupleCount; start += BATCH_SIZE) {
        int[] codes = rangeReader.apply(start, Math.min(tupleCount, start + BATCH_SIZE));
        convertToRanks(codes, codes.length);
        codesByRank[toLevel].translateCodes(codes, codes.length);
        translation.setRange(start, codes);
      }
      return translation;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Copies source to target, which may be the same, and lets transformation modify each batch. */
  private static void transformBatches(
      IntArray source, IntArray target, Consumer<int[]> transformation) {
    for (int start = 0; start < source.getLength(); start += BATCH_SIZE) {
      int[] batch = source.copyRange(start, Math.min(source.getLength(), start + BATCH_SIZE));
      transformation.accept(batch);
      target.setRange(start, batch);
    }
  }

  /** Appends a table of tuples for each level. */
  List<TableLocation> writeLevels(ByteSink file) throws IOException {
    List<TableLocation> locations = new ArrayList<>();
    for (IntArray tuples : tuplesByLevel) {
      TableWriter writer = new TableWriter(1, tuples.getLength());
      writer.startTable(file);
      for (int code = 0; code < tuples.getLength(); code++) {
        writer.getColumn(Table.KEY_COLUMN)[writer.getPendingRowCount()] = tuples.get(code);
        writer.commitRows(1);
      }
      locations.add(writer.finishTable());
    }
    return locations;
  }

  private IntArray indexByTuple(IntArray tuples, IntArray ranks) throws IOException {
    int tupleCount = tuples.getLength();
    int codeCount = tupleCount == 0 ? 0 : tuples.get(tupleCount - 1) + 1;
    if (codeCount == tupleCount) {
      return ranks;
    }
    if (codeCount / MAX_CODES_PER_USED_TUPLE > tupleCount) {
      return IntArray.EMPTY;
    }
    IntArray result = arena.allocateArray(codeCount);
    for (int index = 0; index < tupleCount; index++) {
      result.set(tuples.get(index), ranks.get(index));
    }
    return result;
  }

  /** Returns, for each of tuples, the rank of its value of dimension among those that are used. */
  private IntArray rankValues(
      Dictionary dictionary, Dimension dimension, IntArray tuples, boolean sortsValues)
      throws IOException {
    CodeMapping valueRanks = sortsValues ? dictionary.findValueRanks(dimension) : null;
    IntArray result = arena.allocateArray(tuples.getLength());
    CodeSet usedCodes = new CodeSet(dictionary.getValueCount(dimension));
    transformBatches(
        tuples,
        result,
        codes -> {
          dictionary.projectCodes(dimension, codes, codes.length, codes);
          if (valueRanks != null) {
            valueRanks.mapCodes(codes, codes.length, codes);
          }
          usedCodes.addCodes(codes, codes.length);
        });
    IntArray members = usedCodes.finishSet(arena);
    transformBatches(result, result, codes -> usedCodes.convertToIndexes(codes, codes.length));
    if (sortsValues && valueRanks == null) {
      int[] order =
          PrefixOrder.sortValues(dictionary, dimension, members.copyRange(0, members.getLength()));
      int[] ranks = new int[order.length];
      for (int rank = 0; rank < order.length; rank++) {
        ranks[order[rank]] = rank;
      }
      result.setAll(index -> ranks[result.get(index)]);
    }
    arena.freeArray(members);
    return result;
  }
}
