package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.StoredSum;
import com.caravel.adrollup.store.column.BitPacking;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The words of a row during a build: the key, with a bit field for each axis; a word whose low half
 * is the <i>slot</i>, {@code typeIndex * cellCount + cell}; and the sums. Immutable.
 */
final class RowLayout {
  /** Keys sort first by this axis, because the axes before it cut the tiles. */
  private static final int FIRST_SORTED_AXIS = 2;

  /** Key words stay positive, so that they sort as signed numbers. */
  private static final int WORD_BITS = Long.SIZE - 1;

  final List<AxisCodes> axes;
  final int typeCount;
  final int cellCount;
  final List<StoredSum> sums;
  final int sumCount;

  /** Also the index of the slot's word. */
  final int keyWordCount;

  final int stride;

  private final int[] words;
  private final int[] shifts;
  private final long[] masks;

  RowLayout(List<AxisCodes> axes, int typeCount, int cellCount, List<StoredSum> sums) {
    this.axes = axes;
    this.typeCount = typeCount;
    this.cellCount = cellCount;
    this.sums = sums;
    sumCount = sums.size();
    words = new int[axes.size()];
    shifts = new int[axes.size()];
    masks = new long[axes.size()];
    List<Integer> order = new ArrayList<>(IntStream.range(0, axes.size()).boxed().toList());
    if (axes.size() > FIRST_SORTED_AXIS) {
      Collections.rotate(order.subList(0, FIRST_SORTED_AXIS + 1), 1);
    }
    int word = 0;
    int shift = WORD_BITS;
    for (int axis : order) {
      AxisCodes codes = axes.get(axis);
      int width = BitPacking.getBitWidth(Math.max(1, codes.countCodes(codes.getDepth()) - 1));
      if (width > shift) {
        word++;
        shift = WORD_BITS;
      }
      shift -= width;
      words[axis] = word;
      shifts[axis] = shift;
      masks[axis] = (1L << width) - 1;
    }
    keyWordCount = word + 1;
    stride = keyWordCount + 1 + sumCount;
  }

  int getWord(int axis) {
    return words[axis];
  }

  /** Returns the code of {@code axis}, given the key's word that has it. */
  int getCode(long word, int axis) {
    return (int) ((word >>> shifts[axis]) & masks[axis]);
  }

  /** Returns {@code word} with another code of {@code axis}. */
  long setCode(long word, int axis, int code) {
    return (word & ~(masks[axis] << shifts[axis])) | ((long) code << shifts[axis]);
  }

  int getTypeIndex(long slot) {
    return (int) slot / cellCount;
  }

  /** Returns {@code word} with all bits of the code of {@code axis} set. */
  long fillCode(long word, int axis) {
    return word | (masks[axis] << shifts[axis]);
  }

  /**
   * Replaces the code of {@code axis} in each of {@code keys} by its element of {@code newCodes}.
   */
  void translateCodes(long[] keys, int count, int axis, int[] newCodes) {
    int shift = shifts[axis];
    long mask = masks[axis];
    for (int row = 0; row < count; row++) {
      long code = (keys[row] >>> shift) & mask;
      keys[row] ^= (code ^ newCodes[(int) code]) << shift;
    }
  }

  /** Writes the code of {@code axis} in each of {@code keys} to {@code codes}. */
  void readCodes(long[] keys, int count, int axis, int[] codes) {
    int shift = shifts[axis];
    long mask = masks[axis];
    for (int row = 0; row < count; row++) {
      codes[row] = (int) ((keys[row] >>> shift) & mask);
    }
  }
}
