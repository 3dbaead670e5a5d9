package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.table.Axis;
import com.caravel.adrollup.serving.table.BlockWriter;
import com.caravel.adrollup.serving.table.DictionaryCodec;
import com.caravel.adrollup.serving.table.TupleFormat;
import com.caravel.adrollup.serving.table.TupleList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The codes of one axis at each depth, which number its sorted tuples. Immutable. */
final class AxisCodes {
  final Dimension firstDimension;

  /** The code at the full depth of each id of the {@link TupleInterner}. */
  final int[] codesById;

  final List<DictionaryCodec.Location> locations;

  /** By depth minus 1: the code of each code's prefix that has one column less. */
  private final int[][] parentCodes;

  /** By depth minus 1: the leading bits that each tuple shares with the one before it. */
  private final short[][] sharedBits;

  /** Sorts {@code tuples}, and writes the dictionary of each depth. */
  AxisCodes(Axis axis, TupleList tuples, BlockWriter writer) throws IOException {
    firstDimension = axis.dimensions().getFirst();
    codesById = new int[tuples.size()];
    parentCodes = new int[axis.getDepth()][];
    sharedBits = new short[axis.getDepth()][];
    TupleList level = new TupleList();
    for (int id : tuples.sortTuples()) {
      codesById[id] = level.size();
      level.addTuple(tuples.getBytes(), tuples.getStart(id), tuples.getEnd(id));
    }
    TupleFormat format = axis.getFormat();
    List<DictionaryCodec.Location> written = new ArrayList<>();
    for (int depth = axis.getDepth(); depth > 0; depth--) {

      sharedBits[depth - 1] = countSharedBits(level);
      parentCodes[depth - 1] = new int[level.size()];
      TupleList prefixes = new TupleList();
      for (int code = 0; depth > 1 && code < level.size(); code++) {
        int start = level.getStart(code);
        parentCodes[depth - 1][code] =
            prefixes.addSortedTuple(
                level.getBytes(), start, format.findColumn(level.getBytes(), start, depth - 1));
      }
      written.addFirst(
          DictionaryCodec.writeDictionary(level, countLongestRun(parentCodes[depth - 1]), writer));
      level = prefixes;
    }
    locations = List.copyOf(written);
  }

  int getDepth() {
    return parentCodes.length;
  }

  int countCodes(int depth) {
    return depth == 0 ? 1 : parentCodes[depth - 1].length;
  }

  /** Returns the code at {@code depth - 1} of each code at {@code depth}. Nobody modifies it. */
  int[] getParentCodes(int depth) {
    return parentCodes[depth - 1];
  }

  /** Returns the code of the prefix of {@code targetDepth} of a tuple of {@code depth}. */
  int getPrefixCode(int code, int depth, int targetDepth) {
    int prefixCode = code;
    for (int level = depth; level > targetDepth; level--) {
      prefixCode = parentCodes[level - 1][prefixCode];
    }
    return prefixCode;
  }

  /**
   * Returns the code in (minCode, maxCode] at which the binary trie of those tuples first branches.
   * Such cuts depend only on the values, so those of different spans nest.
   */
  int findBranch(int depth, int minCode, int maxCode) {
    short[] bits = sharedBits[depth - 1];
    int branch = maxCode;
    for (int code = minCode + 1; code < maxCode; code++) {
      branch = bits[code] < bits[branch] ? code : branch;
    }
    return branch;
  }

  private static int countLongestRun(int[] values) {
    int longest = 0;
    for (int index = 0, length = 0; index < values.length; index++) {
      length = index > 0 && values[index] == values[index - 1] ? length + 1 : 1;
      longest = Math.max(longest, length);
    }
    return longest;
  }

  private static short[] countSharedBits(TupleList tuples) {
    short[] bits = new short[tuples.size()];
    byte[] bytes = tuples.getBytes();
    for (int code = 1; code < bits.length; code++) {
      int length = tuples.countSharedBytes(code);
      int difference =
          bytes[tuples.getStart(code - 1) + length] ^ bytes[tuples.getStart(code) + length];
      int bitCount = length * Byte.SIZE + Integer.numberOfLeadingZeros(difference << 24);
      bits[code] = (short) Math.min(Short.MAX_VALUE, bitCount);
    }
    return bits;
  }
}
