package com.caravel.adrollup.store.memtable;

import java.util.function.IntConsumer;

/** Finds superseded rows by their body hashes. Its slots have the form of {@link Memtable}'s. */
public final class SupersededIndex {
  private long[] slots = new long[16];
  private int rowCount;

  public boolean isEmpty() {
    return rowCount == 0;
  }

  public void addRow(long bodyHash, int reference) {
    if (2 * ++rowCount > slots.length) {
      slots = Slots.growTable(slots);
    }
    Slots.insertEntry(slots, (bodyHash << Integer.SIZE) | (reference + 1L));
  }

  /** Passes to visitor the references of the rows with bodyHash, and rarely of others. */
  public void visitCandidates(long bodyHash, IntConsumer visitor) {
    int mask = slots.length - 1;
    for (int slot = (int) bodyHash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      if ((int) (slots[slot] >>> Integer.SIZE) == (int) bodyHash) {
        visitor.accept((int) slots[slot] - 1);
      }
    }
  }
}
