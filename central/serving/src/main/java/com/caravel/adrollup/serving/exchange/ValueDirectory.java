package com.caravel.adrollup.serving.exchange;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.TextColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Maps the values of a key to the partitions that have them, in about four bytes for each. Any
 * other value maps to one of those partitions too, always the same. Immutable.
 *
 * <p>Each level is an array of cells, indexed by a hash of the value. A cell that values of several
 * partitions share is marked, and those values continue on the next level. A value of two
 * partitions never leaves the marked cells, so a directory proves that there is none.
 */
public record ValueDirectory(List<Level> levels) {
  /** Each level leaves under 40% of its values, so this many suffice for a billion. */
  private static final int MAX_LEVEL_COUNT = 28;

  private static final int CELLS_PER_VALUE = 2;

  private static final int EXTRA_CELL_COUNT = 256;

  /** {@code marks} has a bit for each of {@code cells}, which are unsigned partition indexes. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Level(byte[] cells, byte[] marks) {
    int readMark(int cell) {
      return (marks[cell >>> 3] >>> (cell & 7)) & 1;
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
    byte[] partitions = new byte[partitionIndexes.size()];
    for (int index = 0; index < partitions.length; index++) {
      partitions[index] = partitionIndexes.get(index).byteValue();
    }
    List<Level> levels = new ArrayList<>();
    while (levels.size() < MAX_LEVEL_COUNT) {
      levels.add(addLevel(partitions, remaining, levels.size()));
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
      if (level.readMark(cell) == 0) {
        return Byte.toUnsignedInt(level.cells[cell]);
      }
    }
  }

  /** Returns a level of {@code remaining}, in which it leaves the values of marked cells. */
  private static Level addLevel(byte[] partitions, List<long[]> remaining, int number) {
    int size =
        CELLS_PER_VALUE * remaining.stream().mapToInt(hashes -> hashes.length).sum()
            + EXTRA_CELL_COUNT;
    Level level =
        new Level(Arrays.copyOf(partitions, size), new byte[Math.ceilDiv(size, Byte.SIZE)]);
    for (int length = partitions.length; length < size; length *= 2) {
      System.arraycopy(level.cells, 0, level.cells, length, Math.min(length, size - length));
    }
    int[][] cells = new int[partitions.length][];
    for (int index = 0; index < partitions.length; index++) {
      cells[index] = claimCells(remaining.get(index), partitions[index], level, number);
    }
    for (int index = 0; index < partitions.length; index++) {
      markSharedCells(cells[index], partitions[index], level);
    }
    for (int index = 0; index < partitions.length; index++) {
      remaining.set(index, selectMarked(remaining.get(index), cells[index], level));
    }
    return level;
  }

  /** Writes {@code partition} to the cell of each of {@code hashes}, and returns those cells. */
  private static int[] claimCells(long[] hashes, byte partition, Level level, int number) {
    int[] cells = new int[hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      cells[index] = findCell(hashes[index], number, level.cells.length);
      level.cells[cells[index]] = partition;
    }
    return cells;
  }

  /** Whether a cell is shared is unpredictable, so this loop and the next have no branch. */
  private static void markSharedCells(int[] cells, byte partition, Level level) {
    for (int cell : cells) {
      int isShared = -((level.cells[cell] ^ partition) & 0xFF) >>> (Integer.SIZE - 1);
      level.marks[cell >>> 3] |= (byte) (isShared << (cell & 7));
    }
  }

  private static long[] selectMarked(long[] hashes, int[] cells, Level level) {
    long[] marked = new long[hashes.length];
    int count = 0;
    for (int index = 0; index < hashes.length; index++) {
      marked[count] = hashes[index];
      count += level.readMark(cells[index]);
    }
    return Arrays.copyOf(marked, count);
  }

  private static int findCell(long hash, int levelNumber, int cellCount) {
    long mixed = (hash + levelNumber * 0x9E3779B97F4A7C15L) * 0xD6E8FEB86659FD93L;
    mixed = (mixed ^ (mixed >>> Integer.SIZE)) * 0xD6E8FEB86659FD93L;
    return (int) (((mixed >>> Integer.SIZE) * cellCount) >>> Integer.SIZE);
  }
}
