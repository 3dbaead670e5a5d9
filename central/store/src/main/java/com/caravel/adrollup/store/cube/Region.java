package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.TupleSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A condition on the codes of one table. Immutable. */
sealed interface Region {
  /** The regions that need no test. */
  enum Constant implements Region {
    NONE,
    ALL;

    @Override
    public Region restrictTo(IndexPage entry) {
      return this;
    }

    @Override
    public void matchRows(LeafReader leaf, int start, int count, int[] flags) {
      Arrays.fill(flags, 0, count, this == ALL ? 1 : 0);
    }
  }

  static Region of(boolean matches) {
    return matches ? Constant.ALL : Constant.NONE;
  }

  /** Returns the intersection of operands, or without requiresAll their union. */
  static Region join(boolean requiresAll, List<Region> operands) {
    List<Region> remaining = new ArrayList<>(operands.size());
    for (Region operand : operands) {
      if (!(operand instanceof Constant)) {
        remaining.add(operand);
      } else if ((operand == Constant.ALL) != requiresAll) {
        return operand;
      }
    }
    return remaining.isEmpty()
        ? of(requiresAll)
        : remaining.size() == 1 ? remaining.getFirst() : new Junction(requiresAll, remaining);
  }

  /** Returns what is left to test for rows within the bounds of the selected entry. */
  Region restrictTo(IndexPage entry);

  /** Sets flags[i] to 1 if row start + i of leaf is in this region, and else to 0. */
  void matchRows(LeafReader leaf, int start, int count, int[] flags);

  /** See {@link #join}. */
  record Junction(boolean requiresAll, List<Region> operands) implements Region {
    @Override
    public Region restrictTo(IndexPage entry) {
      List<Region> remaining = new ArrayList<>(2);
      for (int index = 0; index < operands.size(); index++) {
        Region operand = operands.get(index).restrictTo(entry);
        if (!(operand instanceof Constant)) {
          remaining.add(operand);
        } else if ((operand == Constant.ALL) != requiresAll) {
          return operand;
        }
      }
      return remaining.size() > 1
          ? new Junction(requiresAll, remaining)
          : join(requiresAll, remaining);
    }

    @Override
    public void matchRows(LeafReader leaf, int start, int count, int[] flags) {
      operands.getFirst().matchRows(leaf, start, count, flags);
      int[] operandFlags = leaf.acquireScratch();
      for (int index = 1;
          index < operands.size() && (!requiresAll || hasMatch(flags, count));
          index++) {
        operands.get(index).matchRows(leaf, start, count, operandFlags);
        int unionMask = requiresAll ? 0 : 1;
        for (int row = 0; row < count; row++) {
          flags[row] = (flags[row] + operandFlags[row] + unionMask) >> 1;
        }
      }
      leaf.releaseScratch(operandFlags);
    }

    private static boolean hasMatch(int[] flags, int count) {
      int union = 0;
      for (int row = 0; row < count; row++) {
        union |= flags[row] & 1;
      }
      return union != 0;
    }
  }

  /**
   * The codes of axis in [bounds[0], bounds[1]), [bounds[2], bounds[3]) and so on. Only the bounds
   * with indexes in [start, end) fall among the codes that remain to be tested.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Ranges(int axis, int[] bounds, int start, int end) implements Region {
    /** Comparing a batch with this many bounds costs as much as one table lookup per row. */
    static final int MAX_COMPARED_BOUND_COUNT = 16;

    /** Returns the set bits of codes. */
    static Ranges ofCodes(int axis, BitSet codes) {
      IntStream.Builder bounds = IntStream.builder();
      for (int code = codes.nextSetBit(0); code >= 0; code = codes.nextSetBit(code)) {
        bounds.add(code);
        code = codes.nextClearBit(code);
        bounds.add(code);
      }
      int[] array = bounds.build().toArray();
      return new Ranges(axis, array, 0, array.length);
    }

    Ranges negate() {
      int[] shifted = IntStream.concat(IntStream.of(-1), Arrays.stream(bounds)).toArray();
      return new Ranges(axis, shifted, start + 1, end + 1);
    }

    @Override
    public Region restrictTo(IndexPage entry) {
      int newStart = countBoundsUpTo(entry.getLow(axis), start);
      int high = entry.getHigh(axis);
      return newStart == end || bounds[newStart] > high
          ? of(newStart % 2 == 1)
          : new Ranges(axis, bounds, newStart, countBoundsUpTo(high, newStart));
    }

    @Override
    public void matchRows(LeafReader leaf, int startRow, int count, int[] flags) {
      int[] codes = leaf.acquireScratch();
      leaf.readCodes(axis, startRow, count, codes);
      Arrays.fill(flags, 0, count, end % 2);
      for (int index = start; index < end; index++) {
        int bound = bounds[index];
        for (int row = 0; row < count; row++) {
          flags[row] ^= (codes[row] - bound) >>> (Integer.SIZE - 1);
        }
      }
      leaf.releaseScratch(codes);
    }

    private int countBoundsUpTo(int code, int fromIndex) {
      int position = Arrays.binarySearch(bounds, fromIndex, end, code);
      return position >= 0 ? position + 1 : -position - 1;
    }
  }

  /**
   * The codes of level whose tuples are in tuples, or with negated are not.
   *
   * @param ranges the same codes, if they are known and form few ranges
   */
  record Members(Level level, TupleSet tuples, boolean negated, @Nullable Ranges ranges)
      implements Region {
    @Override
    public Region restrictTo(IndexPage entry) {
      if (ranges != null) {
        Region restricted = ranges.restrictTo(entry);
        return restricted instanceof Ranges remaining
                && remaining.end - remaining.start > Ranges.MAX_COMPARED_BOUND_COUNT
            ? this
            : restricted;
      }
      int low = entry.getLow(level.getAxis());
      return low == entry.getHigh(level.getAxis())
          ? of(tuples.containsTuple(level.getTuples()[low]) != negated)
          : this;
    }

    @Override
    public void matchRows(LeafReader leaf, int start, int count, int[] flags) {
      int[] codes = leaf.acquireScratch();
      leaf.readCodes(level.getAxis(), start, count, codes);
      CodeBatch.translateCodes(codes, count, level.getTuples());
      tuples.matchTuples(codes, count, flags);
      leaf.releaseScratch(codes);
      if (negated) {
        for (int row = 0; row < count; row++) {
          flags[row] ^= 1;
        }
      }
    }
  }
}
