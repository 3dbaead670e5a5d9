package com.caravel.adrollup.serving.exchange;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.TextColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Maps the values of a key to the partitions that have them, in about three bytes for each. Any
 * other value maps to one of those partitions too, always the same. Immutable.
 *
 * <p>Each level is an array of cells, indexed by a hash of the value. A cell that values of several
 * partitions share is marked, and those values continue on the next level. A value of two
 * partitions never leaves the marked cells, so a directory proves that there is none.
 */
public record ValueDirectory(List<Level> levels) {
  /** Each level leaves under 64% of its values, so this many suffice for a billion. */
  private static final int MAX_LEVEL_COUNT = 48;

  private static final int EXTRA_CELL_COUNT = 256;

  /** {@code marks} has a bit for each of {@code cells}, which are unsigned partition indexes. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Level(byte[] cells, byte[] marks) {
    boolean isMarked(int cell) {
      return ((marks[cell >>> 3] >>> (cell & 7)) & 1) != 0;
    }
  }

  /** Returns the 64-bit hash of each row's value of a key. */
  public static long[] hashValues(PartialResult rows, int keyIndex) {
    long[] hashes = new long[rows.getRowCount()];
    boolean isText = rows.getKeyColumn(keyIndex) instanceof TextColumn;
    Arrays.setAll(
        hashes,
        row ->
            isText
                ? GroupHash.hashTextToLong(rows.getTextKey(keyIndex, row))
                : rows.getLongKey(keyIndex, row));
    return hashes;
  }

  /**
   * Returns the directory of values, unless two partitions share one.
   *
   * @param partitionIndexes below 256, and not empty
   * @param hashesByPartition the {@link #hashValues} of each of those, which may repeat
   */
  public static Optional<ValueDirectory> createDirectory(
      List<Integer> partitionIndexes, List<long[]> hashesByPartition) {
    List<long[]> remaining = new ArrayList<>(hashesByPartition);
    List<Level> levels = new ArrayList<>();
    while (levels.size() < MAX_LEVEL_COUNT) {
      int number = levels.size();
      int size = remaining.stream().mapToInt(hashes -> hashes.length).sum() + EXTRA_CELL_COUNT;
      Level level = new Level(new byte[size], new byte[Math.ceilDiv(size, Byte.SIZE)]);
      for (int cell = 0; cell < size; cell++) {
        level.cells[cell] = partitionIndexes.get(cell % partitionIndexes.size()).byteValue();
      }
      for (int index = 0; index < remaining.size(); index++) {
        byte partition = partitionIndexes.get(index).byteValue();
        for (long hash : remaining.get(index)) {
          level.cells[findCell(hash, number, size)] = partition;
        }
      }
      for (int index = 0; index < remaining.size(); index++) {
        byte partition = partitionIndexes.get(index).byteValue();
        for (long hash : remaining.get(index)) {
          int cell = findCell(hash, number, size);
          level.marks[cell >>> 3] |=
              (byte) ((level.cells[cell] == partition ? 0 : 1) << (cell & 7));
        }
      }
      levels.add(level);
      remaining.replaceAll(hashes -> selectMarked(hashes, level, number));
      if (remaining.stream().allMatch(hashes -> hashes.length == 0)) {
        return Optional.of(new ValueDirectory(levels));
      }
    }
    return Optional.empty();
  }

  /** Returns the partition of the value with {@code hash}. The last level has no marks. */
  int findPartition(long hash) {
    for (int number = 0; ; number++) {
      Level level = levels.get(number);
      int cell = findCell(hash, number, level.cells.length);
      if (!level.isMarked(cell)) {
        return Byte.toUnsignedInt(level.cells[cell]);
      }
    }
  }

  private static long[] selectMarked(long[] hashes, Level level, int number) {
    long[] marked = new long[hashes.length];
    int count = 0;
    for (long hash : hashes) {
      marked[count] = hash;
      count += level.isMarked(findCell(hash, number, level.cells.length)) ? 1 : 0;
    }
    return Arrays.copyOf(marked, count);
  }

  private static int findCell(long hash, int levelNumber, int cellCount) {
    long mixed = (hash + levelNumber * 0x9E3779B97F4A7C15L) * 0xD6E8FEB86659FD93L;
    mixed = (mixed ^ (mixed >>> Integer.SIZE)) * 0xD6E8FEB86659FD93L;
    return (int) (((mixed >>> Integer.SIZE) * cellCount) >>> Integer.SIZE);
  }
}
