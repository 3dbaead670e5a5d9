package com.caravel.adrollup.serving.scan;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A report's filter over the codes of its axes. Negations are part of the sets. Immutable. */
sealed interface KeyFilter {
  /** Returns false only if no key within {@code bounds} passes. See {@link LeafRef#bounds}. */
  boolean acceptsAny(int[] bounds);

  /** Returns true only if every key within {@code bounds} passes. */
  boolean acceptsAll(int[] bounds);

  /** Sets {@code matches[i]} to 1 if the i-th selected key passes, or else to 0. */
  void matchKeys(KeySelection keys, int[] matches);

  /** Holds if the code on {@code axis} has its bit in {@code words}. */
  final class CodeSet implements KeyFilter {
    final int axis;
    private final long[] words;

    CodeSet(int axis, long[] words) {
      this.axis = axis;
      this.words = words;
    }

    boolean containsCode(int code) {
      return ((words[code >>> 6] >>> code) & 1) != 0;
    }

    CodeSet combineWith(CodeSet other, boolean requiresAll) {
      long[] combined = new long[words.length];
      Arrays.setAll(
          combined,
          index ->
              requiresAll ? words[index] & other.words[index] : words[index] | other.words[index]);
      return new CodeSet(axis, combined);
    }

    @Override
    public boolean acceptsAny(int[] bounds) {
      return hasBit(bounds[2 * axis], bounds[2 * axis + 1], 0);
    }

    @Override
    public boolean acceptsAll(int[] bounds) {
      return !hasBit(bounds[2 * axis], bounds[2 * axis + 1], -1);
    }

    @Override
    public void matchKeys(KeySelection keys, int[] matches) {
      int[] codes = keys.getCodes(axis);
      int[] indexes = keys.indexes;
      for (int position = 0, count = keys.count; position < count; position++) {
        int code = codes[indexes[position]];
        matches[position] = (int) (words[code >>> 6] >>> code) & 1;
      }
    }

    /** Returns whether a bit from first to last is set after XOR with {@code inversion}. */
    private boolean hasBit(int first, int last, long inversion) {
      long mask = -1L << first;
      for (int index = first >>> 6; index < last >>> 6; index++, mask = -1) {
        if (((words[index] ^ inversion) & mask) != 0) {
          return true;
        }
      }
      return ((words[last >>> 6] ^ inversion) & mask & (-1L >>> ~last)) != 0;
    }
  }

  /** Holds if the code on {@code axis} satisfies {@code predicate}. It skips no leaf. */
  record CodeTest(int axis, IntPredicate predicate) implements KeyFilter {
    @Override
    public boolean acceptsAny(int[] bounds) {
      return true;
    }

    @Override
    public boolean acceptsAll(int[] bounds) {
      return false;
    }

    @Override
    public void matchKeys(KeySelection keys, int[] matches) {
      int[] codes = keys.getCodes(axis);
      for (int position = 0; position < keys.count; position++) {
        matches[position] = predicate.test(codes[keys.indexes[position]]) ? 1 : 0;
      }
    }
  }

  /**
   * Holds if {@code numberTest} accepts the sum of one term for the code on each of {@code axes}.
   * It skips no leaf.
   */
  record Combinations(List<Integer> axes, List<IntToLongFunction> terms, LongPredicate numberTest)
      implements KeyFilter {
    @Override
    public boolean acceptsAny(int[] bounds) {
      return true;
    }

    @Override
    public boolean acceptsAll(int[] bounds) {
      return false;
    }

    @Override
    public void matchKeys(KeySelection keys, int[] matches) {
      long[] numbers = new long[keys.count];
      for (int index = 0; index < axes.size(); index++) {
        int[] codes = keys.getCodes(axes.get(index));
        for (int position = 0; position < keys.count; position++) {
          numbers[position] += terms.get(index).applyAsLong(codes[keys.indexes[position]]);
        }
      }
      for (int position = 0; position < keys.count; position++) {
        matches[position] = numberTest.test(numbers[position]) ? 1 : 0;
      }
    }
  }

  /** Holds if all operands do, or without requiresAll if any does. */
  record Junction(boolean requiresAll, List<KeyFilter> operands) implements KeyFilter {
    /** Returns the operand that reads only {@code axis}, if there is one. */
    @Nullable CodeSet findSet(int axis) {
      for (KeyFilter operand : operands) {
        if (operand instanceof CodeSet set && set.axis == axis) {
          return set;
        }
      }
      return null;
    }

    @Override
    public boolean acceptsAny(int[] bounds) {
      for (KeyFilter operand : operands) {
        if (operand.acceptsAny(bounds) != requiresAll) {
          return !requiresAll;
        }
      }
      return requiresAll;
    }

    @Override
    public boolean acceptsAll(int[] bounds) {
      for (KeyFilter operand : operands) {
        if (operand.acceptsAll(bounds) != requiresAll) {
          return !requiresAll;
        }
      }
      return requiresAll;
    }

    @Override
    public void matchKeys(KeySelection keys, int[] matches) {
      Arrays.fill(matches, 0, keys.count, requiresAll ? 1 : 0);
      int[] operandMatches = keys.acquireArray();
      for (KeyFilter operand : operands) {
        operand.matchKeys(keys, operandMatches);
        for (int position = 0; position < keys.count; position++) {
          matches[position] =
              requiresAll
                  ? matches[position] & operandMatches[position]
                  : matches[position] | operandMatches[position];
        }
      }
      keys.releaseArray(operandMatches);
    }
  }
}
