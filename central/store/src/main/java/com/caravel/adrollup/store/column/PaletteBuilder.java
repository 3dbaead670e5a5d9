package com.caravel.adrollup.store.column;

import java.util.Arrays;

/** Numbers the distinct values of a block. Not thread-safe. */
final class PaletteBuilder {
  private static final int SLOT_BITS = 10;

  /** Each used slot holds the bitwise complement of a value's number. */
  private final byte[] slots = new byte[1 << SLOT_BITS];

  private final byte[] numbers = new byte[Block.ROW_COUNT];

  /**
   * If that takes fewer than maxBits, copies the distinct values[0, count) to palette and replaces
   * each value by its index there.
   *
   * @param entryWidth the bits that one entry of the palette takes
   * @return the size of the palette, or 0 if values are unchanged
   */
  int replaceValues(long[] values, int count, int entryWidth, int maxBits, long[] palette) {
    Arrays.fill(slots, (byte) 0);
    int size = 0;
    for (int index = 0; index < count; index++) {
      int slot = (int) ((values[index] * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
      while (slots[slot] != 0 && palette[~slots[slot]] != values[index]) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        if (size == Block.MAX_PALETTE_SIZE) {
          return 0;
        }
        palette[size] = values[index];
        slots[slot] = (byte) ~size++;
      }
      numbers[index] = (byte) ~slots[slot];
    }
    if (count * BitPacking.getBitWidth(size - 1L) + size * entryWidth >= maxBits) {
      return 0;
    }
    for (int index = 0; index < count; index++) {
      values[index] = numbers[index];
    }
    return size;
  }
}
