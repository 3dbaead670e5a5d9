package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.TupleSet;
import com.caravel.adrollup.store.column.RowMasks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A condition on the codes of one table. Immutable. */
interface Region {
  /** The regions that need no test. */
  enum Constant implements Region {
    NONE,
    ALL;

    @Override
    public Region restrictTo(IndexPage entry) {
      return this;
    }

    @Override
    public void retainRows(LeafReader leaf, long[] mask) {
      if (this == NONE) {
        Arrays.fill(mask, 0);
      }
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

  /** Clears the rows of {@link LeafReader#getTestedCodes} that are outside this region. */
  void retainRows(LeafReader leaf, long[] mask);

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
    public void retainRows(LeafReader leaf, long[] mask) {
      if (requiresAll) {
        for (int index = 0; index < operands.size() && RowMasks.countRows(mask) > 0; index++) {
          operands.get(index).retainRows(leaf, mask);
        }
        return;
      }
      long[] unmatched = leaf.acquireMask();
      long[] matched = leaf.acquireMask();
      System.arraycopy(mask, 0, unmatched, 0, mask.length);
      for (int index = 0; index < operands.size() && RowMasks.countRows(unmatched) > 0; index++) {
        System.arraycopy(unmatched, 0, matched, 0, mask.length);
        operands.get(index).retainRows(leaf, matched);
        removeRows(matched, unmatched);
      }
      removeRows(unmatched, mask);
      leaf.releaseMask(matched);
      leaf.releaseMask(unmatched);
    }

    private static void removeRows(long[] removed, long[] mask) {
      for (int word = 0; word < RowMasks.WORD_COUNT; word++) {
        mask[word] &= ~removed[word];
      }
    }
  }

  /**
   * The codes of axis in [bounds[0], bounds[1]), [bounds[2], bounds[3]) and so on. Only the bounds
   * with indexes in [start, end) fall among the codes that remain to be tested.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Ranges(int axis, int[] bounds, int start, int end) implements Region {
    /** Comparing a batch with this many bounds costs as much as one table lookup per row. */
    static final int MAX_COMPARED_BOUND_COUNT = 14;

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
      return selectBounds(
          countBoundsUpTo(entry.getLow(axis), start, end), end, entry.getHigh(axis));
    }

    /** Keeps the bounds with indexes in [newStart, maxEnd) that are at most high. */
    private Region selectBounds(int newStart, int maxEnd, int high) {
      return newStart == maxEnd || bounds[newStart] > high
          ? of(newStart % 2 == 1)
          : new Ranges(axis, bounds, newStart, countBoundsUpTo(high, newStart, maxEnd));
    }

    @Override
    public void retainRows(LeafReader leaf, long[] mask) {
      int[] codes = leaf.getTestedCodes(axis);
      // A bound with an even index ends a gap between two ranges.
      for (int index = start + start % 2; index <= end; index += 4) {
        RowMasks.removeRanges(
            codes,
            getBound(index - 1),
            getBound(index),
            getBound(index + 1),
            getBound(index + 2),
            mask);
      }
    }

    /** Returns a bit for each code below codeCount, for {@link RowMasks#retainMembers}. */
    int[] toMembers(int codeCount) {
      int[] members = new int[codeCount / Integer.SIZE + 1 + RowMasks.MEMBER_PADDING_WORDS];
      for (int index = start | 1; index <= end; index += 2) {
        int endCode = Math.min(codeCount, getBound(index));
        for (int code = getBound(index - 1); code < endCode; code = (code | 31) + 1) {
          members[code >>> 5] |= (-1 << code) & (-1 >>> Math.max(0, (code | 31) + 1 - endCode));
        }
      }
      return members;
    }

    private int getBound(int index) {
      return index < start ? 0 : index < end ? Math.max(0, bounds[index]) : Integer.MAX_VALUE;
    }

    /** Searches [fromIndex, toIndex) without branches, which could not be predicted. */
    private int countBoundsUpTo(int code, int fromIndex, int toIndex) {
      int position = fromIndex;
      for (int count = toIndex - fromIndex; count > 0; count /= 2) {
        position +=
            (count - count / 2) & ~((code - bounds[position + count / 2]) >> (Integer.SIZE - 1));
      }
      return position;
    }
  }

  /** The codes of a level whose tuples are in a set, or are not. */
  final class Members implements Region {
    /** Limits {@link #members} to 256 KB. */
    private static final int MAX_MEMBER_CODE_COUNT = 1 << 21;

    private final Level level;
    private final TupleSet tuples;
    private final boolean negated;

    /** The same codes, if they are known and form few ranges. */
    private final @Nullable Ranges ranges;

    /** The bits of ranges, once needed. Racing threads compute equal arrays. */
    private volatile int @Nullable [] members;

    Members(Level level, TupleSet tuples, boolean negated, @Nullable Ranges ranges) {
      this.level = level;
      this.tuples = tuples;
      this.negated = negated;
      this.ranges = ranges;
    }

    @Override
    public Region restrictTo(IndexPage entry) {
      if (ranges != null) {
        int start = ranges.countBoundsUpTo(entry.getLow(ranges.axis), ranges.start, ranges.end);
        int maxEnd = Math.min(ranges.end, start + Ranges.MAX_COMPARED_BOUND_COUNT);
        int high = entry.getHigh(ranges.axis);
        return maxEnd < ranges.end && ranges.bounds[maxEnd] <= high
            ? this
            : ranges.selectBounds(start, maxEnd, high);
      }
      int low = entry.getLow(level.getAxis());
      return low == entry.getHigh(level.getAxis())
          ? of(tuples.containsTuple(level.getTuple(low)) != negated)
          : this;
    }

    @Override
    public void retainRows(LeafReader leaf, long[] mask) {
      int axis = level.getAxis();
      int[] codes = leaf.getTestedCodes(axis);
      if (ranges != null && level.getCodeCount() <= MAX_MEMBER_CODE_COUNT) {
        int[] bits = members;
        if (bits == null) {
          bits = ranges.toMembers(level.getCodeCount());
          members = bits;
        }
        RowMasks.retainMembers(
            codes, leaf.getEntry().getLow(axis), leaf.getEntry().getHigh(axis), bits, mask);
      } else {
        testTuples(leaf, codes, mask);
      }
    }

    private void testTuples(LeafReader leaf, int[] codes, long[] mask) {
      int[] flags = leaf.acquireScratch();
      int[] selected = leaf.acquireScratch();
      int count = RowMasks.listRows(mask, flags);
      for (int index = 0; index < count; index++) {
        selected[index] = codes[flags[index]];
      }
      level.convertToTuples(selected, count);
      tuples.matchTuples(selected, count, flags);
      leaf.releaseScratch(selected);
      for (int word = 0, index = 0; index < count; word++) {
        long kept = negated ? mask[word] : 0;
        for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
          kept ^= Long.lowestOneBit(bits) & -flags[index++];
        }
        mask[word] = kept;
      }
      leaf.releaseScratch(flags);
    }
  }
}
