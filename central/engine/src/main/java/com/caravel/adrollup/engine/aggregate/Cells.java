package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.Kernels;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A set of cells. A cell is a class of keys with the same hash, so a pass that is restricted to
 * some cells sees all rows of their groups and no others. Immutable.
 */
final class Cells {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** 1 for each member. The length is a power of two, at least 2. */
  private final byte[] flags;

  private final int memberCount;

  /** Creates the set of those of {@code cellCount} cells that satisfy {@code predicate}. */
  Cells(int cellCount, IntPredicate predicate) {
    flags = new byte[cellCount];
    int count = 0;
    for (int cell = 0; cell < cellCount; cell++) {
      if (predicate.test(cell)) {
        flags[cell] = 1;
        count++;
      }
    }
    memberCount = count;
  }

  static void computeCells(long[] keys, int count, int cellCount, int[] cells) {
    int shift = Long.SIZE - Integer.numberOfTrailingZeros(cellCount);
    for (int row = 0; row < count; row++) {
      cells[row] = (int) ((keys[row] * MULTIPLIER) >>> shift);
    }
  }

  /**
   * Adds to {@code target} the cells of all keys that are at {@code keyDistances} from one in
   * {@code cell}.
   */
  static void addShiftedCells(int cell, long[] keyDistances, int cellCount, BitSet target) {
    int shift = Long.SIZE - Integer.numberOfTrailingZeros(cellCount);
    for (long distance : keyDistances) {
      // The hash is linear, except for a carry from its lower bits.
      int shifted = cell + (int) ((distance * MULTIPLIER) >>> shift);
      target.set(shifted & (cellCount - 1));
      target.set((shifted + (distance == 0 ? 0 : 1)) & (cellCount - 1));
    }
  }

  int getMemberCount() {
    return memberCount;
  }

  boolean contains(int cell) {
    return flags[cell] != 0;
  }

  /** Sets {@code matches[i]} to 1 if {@code cells[i]} is a member, or else to 0. */
  void findMembers(int[] cells, int count, int[] matches) {
    Kernels.gatherBytes(flags, cells, count, matches);
  }

  int getCellCount() {
    return flags.length;
  }

  /** Returns the members whose indexes among all members are in [start, end). */
  Cells selectMembers(int start, int end) {
    BitSet selected = new BitSet();
    IntStream.range(0, flags.length)
        .filter(this::contains)
        .limit(end)
        .skip(start)
        .forEach(selected::set);
    return new Cells(flags.length, selected::get);
  }
}
