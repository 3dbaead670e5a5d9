package com.caravel.adrollup.store.cube;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a table on the heap. A row is two words of codes, each below 2^28, and the measures of
 * its layout. Not thread-safe.
 */
final class CubeRows {

  static final int MAX_CODE_COUNT = 1 << 28;
  private static final int KEY_WORD_COUNT = 2;

  /** Up to this many slots stay in a core's cache, with their rows. */
  private static final int MAX_CACHED_SLOT_COUNT = 1 << 14;

  /** Up to this many rows, the capacity doubles. Larger tables must fit their task's memory. */
  private static final int MAX_DOUBLED_ROW_COUNT = 1 << 13;

  /** Half of the range of a sum, which leaves room for the rounding of {@link #magnitudeBound}. */
  private static final double MAX_UNCHECKED_MAGNITUDE = 0x1p62;

  private static final int MIN_STRIDE = KEY_WORD_COUNT + 2;
  private static final int[] WORDS = {0, 0, 1, 1, 0};
  private static final int[] SHIFTS = {28, 0, 28, 0, 56};

  private final RowLayout layout;
  private final int[] measures;
  private final int stride;
  private long[] words;
  private int size;

  /** The hash table of {@link #sumRows}. A slot is a row's offset plus 1, or 0. */
  private int[] slots = new int[0];

  /** Bounds the magnitude of any sum of the rows that {@link #sumRows} has added. */
  private double magnitudeBound;

  private long[] firstWords = new long[0];
  private long[] secondWords = new long[0];

  /** For each row of a batch, its first slot, and later the offset of its sums. */
  private int[] targets = new int[0];

  /** Keeps the loads that fetch a batch's cache lines from being optimized away. */
  @SuppressWarnings("unused")
  private long prefetchedBits;

  CubeRows(long expectedRowCount, RowLayout layout) {
    this.layout = layout;
    measures = layout.listMeasures();
    stride = KEY_WORD_COUNT + measures.length;
    words = new long[Math.toIntExact(stride * (expectedRowCount + 1))];
  }

  RowLayout getLayout() {
    return layout;
  }

  /** Returns the heap of a row, its slots, and its encoded form. */
  static int getBytesPerRow(RowLayout layout) {
    return 42 + 10 * Integer.bitCount(layout.measureMask());
  }

  int size() {
    return size;
  }

  int getCode(int row, int axis) {
    return (int) (words[row * stride + WORDS[axis]] >>> SHIFTS[axis]) & (MAX_CODE_COUNT - 1);
  }

  void clear() {
    Arrays.fill(words, 0, size * stride, 0);
    size = 0;
    magnitudeBound = 0;
    slots = new int[0];
  }

  /** Frees the memory that only {@link #sumRows} needs. */
  void releaseSlots() {
    slots = new int[0];
  }

  /** Appends the rows of batch at the first count of positions. */
  void appendRows(CodeBatch batch, int[] positions, int count) {
    if (count == 0) {
      return;
    }
    ensureCapacity(size + count);
    packKeys(batch);
    long[] rows = words;
    for (int index = 0, offset = size * stride; index < count; index++, offset += stride) {
      rows[offset] = firstWords[positions[index]];
      rows[offset + 1] = secondWords[positions[index]];
    }
    for (int measure = 0; measure < measures.length; measure++) {
      long[] values = batch.measures[measures[measure]];
      int offset = size * stride + KEY_WORD_COUNT + measure;
      for (int index = 0; index < count; index++, offset += stride) {
        rows[offset] = values[positions[index]];
      }
    }
    size += count;
  }

  /** Returns the rows that have code on axis, with 0 instead. */
  CubeRows selectCode(int axis, int code) {
    int count = 0;
    for (int row = 0; row < size; row++) {
      count += getCode(row, axis) == code ? 1 : 0;
    }
    CubeRows selected = new CubeRows(count, layout);
    for (int row = 0; selected.size < count; row++) {
      if (getCode(row, axis) == code) {
        int offset = selected.size++ * stride;
        System.arraycopy(words, row * stride, selected.words, offset, stride);
        selected.words[offset + WORDS[axis]] ^= (long) code << SHIFTS[axis];
      }
    }
    return selected;
  }

  /** Returns up to count evenly spread rows. */
  CubeRows selectEvenly(int count) {
    if (count >= size) {
      return this;
    }
    CubeRows selected = new CubeRows(count, layout);
    for (; selected.size < count; selected.size++) {
      System.arraycopy(
          words,
          (int) ((long) selected.size * size / count) * stride,
          selected.words,
          selected.size * stride,
          stride);
    }
    return selected;
  }

  /** Adds each row to the one with its codes. A sum that would overflow gets another row. */
  void sumRows(CodeBatch batch) {
    ensureCapacity(size + batch.size);
    if (slots.length < 2 * (size + batch.size)) {
      rehashRows();
    }
    packKeys(batch);
    findFirstSlots(batch.size);
    if (boundMagnitudes(batch)) {
      findRows(0, batch.size);
      addMeasures(batch, 0, batch.size);
      return;
    }
    for (int row = 0; row < batch.size; row++) {
      int firstSlot = targets[row];
      findRows(row, row + 1);
      if (overflowsSum(batch, row)) {
        targets[row] = addRow(findSlot(firstSlot, firstWords[row], secondWords[row]), row);
      }
      addMeasures(batch, row, row + 1);
    }
  }

  /** Fills batch with the rows [start, end). */
  void readRows(int start, int end, CodeBatch batch) {
    batch.size = end - start;
    long[] rows = words;
    int[] adCodes = batch.codes[0];
    int[] inventoryCodes = batch.codes[1];
    int[] geoCodes = batch.codes[2];
    int[] clientCodes = batch.codes[3];
    int[] cells = batch.codes[Cuboid.TIME_AXIS];
    for (int row = 0, offset = start * stride; row < end - start; row++, offset += stride) {
      long first = rows[offset];
      long second = rows[offset + 1];
      cells[row] = (int) (first >>> 56);
      adCodes[row] = (int) (first >>> 28) & (MAX_CODE_COUNT - 1);
      inventoryCodes[row] = (int) first & (MAX_CODE_COUNT - 1);
      geoCodes[row] = (int) (second >>> 28);
      clientCodes[row] = (int) second & (MAX_CODE_COUNT - 1);
    }
    for (int measure = 0; measure < measures.length; measure++) {
      long[] target = batch.measures[measures[measure]];
      for (int row = 0, offset = start * stride + KEY_WORD_COUNT + measure;
          row < end - start;
          row++, offset += stride) {
        target[row] = words[offset];
      }
    }
  }

  /**
   * Returns a split of the rows [start, end) between two codes near the median of sampleCount of
   * them, so that a frequent value gets leaves of its own. Returns null if the sample has one code.
   */
  Box.@Nullable Split findSplit(int start, int end, int axis, int sampleCount) {
    int[] sample = new int[Math.min(sampleCount, end - start)];
    for (int index = 0; index < sample.length; index++) {
      sample[index] = getCode(start + (int) ((long) (end - start) * index / sample.length), axis);
    }
    Arrays.sort(sample);
    int boundary = 0;
    for (int index = 1; index < sample.length; index++) {
      if (sample[index] != sample[index - 1]
          && Math.abs(2 * index - sample.length) < Math.abs(2 * boundary - sample.length)) {
        boundary = index;
      }
    }
    return boundary == 0
        ? null
        : new Box.Split(axis, sample[boundary], (double) boundary / sample.length);
  }

  /** Works like the other overload, on the widest axis of box that can be split. */
  Box.@Nullable Split findSplit(int start, int end, Box box, int sampleCount) {
    for (int excludedMask = 0, axis;
        (axis = box.findWidestAxis(excludedMask)) >= 0;
        excludedMask |= 1 << axis) {
      Box.Split split = findSplit(start, end, axis, sampleCount);
      if (split != null) {
        return split;
      }
    }
    return null;
  }

  /** Moves the lower half of split to the start of the rows [start, end), and returns its end. */
  int partitionRows(int start, int end, Box.Split split) {
    long[] rows = words;
    int word = WORDS[split.axis()];
    long mask = (MAX_CODE_COUNT - 1L) << SHIFTS[split.axis()];
    long pivot = (long) split.pivot() << SHIFTS[split.axis()];
    int middle = start * stride;
    // Always swapping avoids a branch that could not be predicted.
    for (int offset = middle; offset < end * stride; offset += stride) {
      int advance = (int) (((rows[offset + word] & mask) - pivot) >> (Long.SIZE - 1)) & stride;
      // Every row has four words, and most have no more.
      for (int index = 0; index < MIN_STRIDE; index++) {
        swapWords(rows, offset + index, middle + index);
      }
      for (int index = MIN_STRIDE; index < stride; index++) {
        swapWords(rows, offset + index, middle + index);
      }
      middle += advance;
    }
    return middle / stride;
  }

  private static void swapWords(long[] words, int first, int second) {
    long value = words[first];
    words[first] = words[second];
    words[second] = value;
  }

  private void packKeys(CodeBatch batch) {
    if (targets.length < batch.size) {
      targets = new int[batch.types.length];
      firstWords = new long[targets.length];
      secondWords = new long[targets.length];
    }
    int[][] codes = batch.codes;
    packCodes(codes[0], codes[1], batch.size, firstWords);
    packCodes(codes[2], codes[3], batch.size, secondWords);
    long[] keys = firstWords;
    int[] cells = codes[Cuboid.TIME_AXIS];
    for (int row = 0, count = batch.size; row < count; row++) {
      keys[row] |= (long) cells[row] << 56;
    }
  }

  private static void packCodes(int[] highCodes, int[] lowCodes, int count, long[] target) {
    for (int row = 0; row < count; row++) {
      target[row] = ((long) highCodes[row] << 28) | lowCodes[row];
    }
  }

  private void findFirstSlots(int count) {
    long[] first = firstWords;
    long[] second = secondWords;
    int[] firstSlots = targets;
    int mask = slots.length - 1;
    for (int row = 0; row < count; row++) {
      firstSlots[row] = hashCodes(first[row], second[row]) & mask;
    }
    if (slots.length > MAX_CACHED_SLOT_COUNT) {
      // Without branches, the cache misses of this loop overlap.
      long bits = 0;
      for (int row = 0; row < count; row++) {
        bits ^= words[Math.max(0, slots[firstSlots[row]] - 1)];
      }
      prefetchedBits = bits;
    }
  }

  /** Adds batch to {@link #magnitudeBound}, and returns whether no sum can overflow. */
  private boolean boundMagnitudes(CodeBatch batch) {
    long bits = 1;
    int count = batch.size;
    for (int measure : measures) {
      long[] values = batch.measures[measure];
      for (int row = 0; row < count; row++) {
        bits |= values[row] ^ (values[row] >> (Long.SIZE - 1));
      }
    }
    magnitudeBound += ((double) bits + 1) * count;
    return magnitudeBound < MAX_UNCHECKED_MAGNITUDE;
  }

  /** Replaces the first slots in targets[start, end) by offsets. New keys get rows of zeros. */
  private void findRows(int start, int end) {
    for (int row = start; row < end; row++) {
      int slot = findSlot(targets[row], firstWords[row], secondWords[row]);
      int value = slots[slot];
      targets[row] = value == 0 ? addRow(slot, row) : value - 1;
    }
  }

  /** Returns the first slot from firstSlot on that is empty or has the key. */
  private int findSlot(int firstSlot, long first, long second) {
    int slot = firstSlot;
    for (int value = slots[slot];
        value != 0 && ((words[value - 1] ^ first) | (words[value] ^ second)) != 0;
        value = slots[slot]) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  /** Appends a row with the key of batchRow, puts it in slot, and returns its offset. */
  private int addRow(int slot, int batchRow) {
    int offset = size++ * stride;
    words[offset] = firstWords[batchRow];
    words[offset + 1] = secondWords[batchRow];
    slots[slot] = offset + 1;
    return offset;
  }

  private boolean overflowsSum(CodeBatch batch, int row) {
    long signBits = 0;
    for (int measure = 0; measure < measures.length; measure++) {
      long oldSum = words[targets[row] + KEY_WORD_COUNT + measure];
      long value = batch.measures[measures[measure]][row];
      signBits |= ((oldSum + value) ^ oldSum) & ((oldSum + value) ^ value);
    }
    return signBits < 0;
  }

  private void addMeasures(CodeBatch batch, int start, int end) {
    long[] rows = words;
    int[] offsets = targets;
    // A batch's rows may exceed the L1 cache, so each pass adds two measures.
    int measure = 0;
    for (; measure + 1 < measures.length; measure += 2) {
      long[] values = batch.measures[measures[measure]];
      long[] nextValues = batch.measures[measures[measure + 1]];
      int word = KEY_WORD_COUNT + measure;
      for (int row = start; row < end; row++) {
        int offset = offsets[row] + word;
        rows[offset] += values[row];
        rows[offset + 1] += nextValues[row];
      }
    }
    if (measure < measures.length) {
      long[] values = batch.measures[measures[measure]];
      for (int row = start; row < end; row++) {
        rows[offsets[row] + KEY_WORD_COUNT + measure] += values[row];
      }
    }
  }

  private void ensureCapacity(int rowCount) {
    if (rowCount > words.length / stride) {
      int spareCount = Math.max(rowCount / 4, Math.min(rowCount, MAX_DOUBLED_ROW_COUNT));
      words = Arrays.copyOf(words, Math.multiplyExact(stride, rowCount + spareCount));
    }
  }

  private void rehashRows() {
    slots = new int[4 * Integer.highestOneBit(words.length / stride)];
    for (int row = 0; row < size; row++) {
      int slot = hashCodes(words[row * stride], words[row * stride + 1]);
      while (slots[slot & (slots.length - 1)] != 0) {
        slot++;
      }
      slots[slot & (slots.length - 1)] = row * stride + 1;
    }
  }

  private static int hashCodes(long first, long second) {
    long hash = first * 0x9E3779B97F4A7C15L + second * 0xC2B2AE3D27D4EB4FL;
    return (int) (((hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L) >>> 32);
  }
}
