package com.caravel.adrollup.store.cube;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a table on the heap. A row is two words of codes, each below 2^28, and its three
 * measures. Not thread-safe.
 */
final class CubeRows {
  /** A row, its slots, and its encoded form. */
  static final int BYTES_PER_ROW = 72;

  static final int MAX_CODE_COUNT = 1 << 28;
  private static final int STRIDE = 2 + IndexPage.MEASURE_COUNT;
  private static final int[] WORDS = {0, 0, 1, 1, 0};
  private static final int[] SHIFTS = {28, 0, 28, 0, 56};

  private long[] words;
  private int size;

  /** The hash table of {@link #sumRows}. A slot is a row number plus 1, or 0. */
  private int[] slots = new int[0];

  private int[] batchSlots = new int[0];

  /** Keeps the loads that fetch a batch's cache lines from being optimized away. */
  @SuppressWarnings("unused")
  private long prefetchedBits;

  CubeRows(long expectedRowCount) {
    words = new long[Math.toIntExact(STRIDE * (expectedRowCount + 1))];
  }

  int size() {
    return size;
  }

  int getCode(int row, int axis) {
    return (int) (words[row * STRIDE + WORDS[axis]] >>> SHIFTS[axis]) & (MAX_CODE_COUNT - 1);
  }

  void clear() {
    size = 0;
    slots = new int[0];
  }

  /** Frees the memory that only {@link #sumRows} needs. */
  void releaseSlots() {
    slots = new int[0];
  }

  void appendRow(CodeBatch batch, int row) {
    ensureCapacity(size + 1);
    writeRow(packFirstWord(batch, row), packSecondWord(batch, row), batch, row);
  }

  /** Returns up to count evenly spread rows. */
  CubeRows selectEvenly(int count) {
    if (count >= size) {
      return this;
    }
    CubeRows selected = new CubeRows(count);
    for (; selected.size < count; selected.size++) {
      System.arraycopy(
          words,
          (int) ((long) selected.size * size / count) * STRIDE,
          selected.words,
          selected.size * STRIDE,
          STRIDE);
    }
    return selected;
  }

  /** Adds each row to the one with its codes. A sum that would overflow gets another row. */
  void sumRows(CodeBatch batch) {
    ensureCapacity(size + batch.size);
    if (slots.length < 2 * (size + batch.size)) {
      rehashRows();
    }
    int mask = slots.length - 1;
    findSlots(batch, mask);
    for (int row = 0; row < batch.size; row++) {
      long first = packFirstWord(batch, row);
      long second = packSecondWord(batch, row);
      int slot = batchSlots[row];
      int offset = (slots[slot] - 1) * STRIDE;
      while (offset >= 0 && ((words[offset] ^ first) | (words[offset + 1] ^ second)) != 0) {
        slot = (slot + 1) & mask;
        offset = (slots[slot] - 1) * STRIDE;
      }
      if (offset < 0 || !tryAddMeasures(offset + 2, batch, row)) {
        writeRow(first, second, batch, row);
        slots[slot] = size;
      }
    }
  }

  /** Fills batch with the rows [start, end). */
  void readRows(int start, int end, CodeBatch batch) {
    batch.size = end - start;
    for (int axis = 0; axis < Cuboid.AXIS_COUNT; axis++) {
      int[] target = batch.codes[axis];
      int shift = SHIFTS[axis];
      for (int row = 0, offset = start * STRIDE + WORDS[axis];
          row < end - start;
          row++, offset += STRIDE) {
        target[row] = (int) (words[offset] >>> shift) & (MAX_CODE_COUNT - 1);
      }
    }
    for (int measure = 0; measure < IndexPage.MEASURE_COUNT; measure++) {
      long[] target = batch.measures[measure];
      for (int row = 0, offset = start * STRIDE + 2 + measure;
          row < end - start;
          row++, offset += STRIDE) {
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
    int middle = start * STRIDE;
    // Always swapping avoids a branch that could not be predicted.
    for (int offset = middle; offset < end * STRIDE; offset += STRIDE) {
      int advance = (int) (((rows[offset + word] & mask) - pivot) >> (Long.SIZE - 1)) & STRIDE;
      for (int index = 0; index < STRIDE; index++) {
        long value = rows[offset + index];
        rows[offset + index] = rows[middle + index];
        rows[middle + index] = value;
      }
      middle += advance;
    }
    return middle / STRIDE;
  }

  private void findSlots(CodeBatch batch, int mask) {
    if (batchSlots.length < batch.size) {
      batchSlots = new int[batch.types.length];
    }
    for (int row = 0; row < batch.size; row++) {
      batchSlots[row] = hashCodes(packFirstWord(batch, row), packSecondWord(batch, row)) & mask;
    }
    // Without branches, the cache misses of this loop overlap.
    long bits = 0;
    for (int row = 0; row < batch.size; row++) {
      bits ^= words[Math.max(0, slots[batchSlots[row]] * STRIDE - STRIDE)];
    }
    prefetchedBits = bits;
  }

  private boolean tryAddMeasures(int offset, CodeBatch batch, int row) {
    long cost = batch.measures[CodeBatch.COST][row];
    long revenue = batch.measures[CodeBatch.REVENUE][row];
    long costSum = words[offset + CodeBatch.COST] + cost;
    long revenueSum = words[offset + CodeBatch.REVENUE] + revenue;
    if ((((costSum ^ cost) & (costSum ^ (costSum - cost)))
            | ((revenueSum ^ revenue) & (revenueSum ^ (revenueSum - revenue))))
        < 0) {
      return false;
    }
    words[offset + CodeBatch.COUNT] += batch.measures[CodeBatch.COUNT][row];
    words[offset + CodeBatch.COST] = costSum;
    words[offset + CodeBatch.REVENUE] = revenueSum;
    return true;
  }

  private void writeRow(long first, long second, CodeBatch batch, int row) {
    int offset = size++ * STRIDE;
    words[offset] = first;
    words[offset + 1] = second;
    for (int measure = 0; measure < IndexPage.MEASURE_COUNT; measure++) {
      words[offset + 2 + measure] = batch.measures[measure][row];
    }
  }

  private void ensureCapacity(int rowCount) {
    if (rowCount > words.length / STRIDE) {
      words = Arrays.copyOf(words, Math.multiplyExact(STRIDE, rowCount + rowCount / 4));
    }
  }

  private void rehashRows() {
    slots = new int[4 * Integer.highestOneBit(words.length / STRIDE)];
    for (int row = 0; row < size; row++) {
      int slot = hashCodes(words[row * STRIDE], words[row * STRIDE + 1]);
      while (slots[slot & (slots.length - 1)] != 0) {
        slot++;
      }
      slots[slot & (slots.length - 1)] = row + 1;
    }
  }

  private static long packFirstWord(CodeBatch batch, int row) {
    return ((long) batch.codes[0][row] << 28)
        | batch.codes[1][row]
        | ((long) batch.codes[Cuboid.TIME_AXIS][row] << 56);
  }

  private static long packSecondWord(CodeBatch batch, int row) {
    return ((long) batch.codes[2][row] << 28) | batch.codes[3][row];
  }

  private static int hashCodes(long first, long second) {
    long hash = first * 0x9E3779B97F4A7C15L + second * 0xC2B2AE3D27D4EB4FL;
    return (int) (((hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L) >>> 32);
  }
}
