package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.schedule.MemoryQuota;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntUnaryOperator;

/**
 * Caches a function of non-negative codes in a direct-mapped table, whose size does not depend on
 * the dictionary's unless memory is available. Thread-safe.
 */
public final class CodeCache implements IntUnaryOperator {
  private static final int MIN_SLOT_COUNT = 256;

  private final IntUnaryOperator function;

  /** Each slot is {@code (code + 1) << 32 | value}, or 0 if it is empty. */
  private final AtomicLongArray slots;

  /** Creates a cache with room for about {@code entryCount} codes, if {@code memory} allows. */
  public CodeCache(long entryCount, MemoryQuota.Account memory, IntUnaryOperator function) {
    this.function = function;
    int slotCount = Integer.highestOneBit(Math.clamp(2 * entryCount - 1, 1, 1 << 30));
    while (slotCount > MIN_SLOT_COUNT && !memory.tryReserve((long) Long.BYTES * slotCount)) {
      slotCount /= 4;
    }
    slots = new AtomicLongArray(slotCount);
  }

  @Override
  public int applyAsInt(int code) {
    int index = code & (slots.length() - 1);
    long slot = slots.getOpaque(index);
    if ((int) (slot >>> Integer.SIZE) == code + 1) {
      return (int) slot;
    }
    int value = function.applyAsInt(code);
    slots.setOpaque(index, ((code + 1L) << Integer.SIZE) | Integer.toUnsignedLong(value));
    return value;
  }
}
