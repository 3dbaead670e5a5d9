package com.caravel.adrollup.store.memtable;

/** Linear probing in a table whose entries have a hash in their upper half, and are 0 if free. */
final class Slots {
  private Slots() {}

  static void insertEntry(long[] slots, long entry) {
    int mask = slots.length - 1;
    int slot = (int) (entry >>> Integer.SIZE) & mask;
    while (slots[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    slots[slot] = entry;
  }

  /** Returns a table of twice the size with the same entries. */
  static long[] growTable(long[] slots) {
    long[] grownSlots = new long[2 * slots.length];
    for (long entry : slots) {
      if (entry != 0) {
        insertEntry(grownSlots, entry);
      }
    }
    return grownSlots;
  }
}
