package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.TupleList;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** Numbers the distinct tuples of one axis in order of first use. Not thread-safe. */
final class TupleInterner {
  static final Hasher64 HASHER = Hashing.wyhashFinal4();

  private final TupleList tuples = new TupleList();

  /** The high half of a tuple's hash, above its id plus 1; or 0. */
  private long[] slots = new long[64];

  TupleList getTuples() {
    return tuples;
  }

  /**
   * Writes to {@code target} the ids of the tuples of {@code batch} that {@code count} of {@code
   * indexes} name, from {@code start} on.
   *
   * @param knownIds the id of each of {@code batch}, or -1 until it is first named
   */
  void internColumn(
      TupleList batch, int[] knownIds, int[] indexes, int start, int count, long[] target) {
    for (int row = 0; row < count; row++) {
      int index = indexes[start + row];
      if (knownIds[index] < 0) {
        knownIds[index] = internTuple(batch.getBytes(), batch.getStart(index), batch.getEnd(index));
      }
      target[row] = knownIds[index];
    }
  }

  int internTuple(byte[] bytes, int start, int end) {
    long hash = HASHER.hashBytesToLong(bytes, start, end - start) >>> Integer.SIZE;
    int slot = (int) hash & (slots.length - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int id = (int) slots[slot] - 1;
      if (slots[slot] >>> Integer.SIZE == hash && tuples.compareTuple(id, bytes, start, end) == 0) {
        return id;
      }
    }
    tuples.addTuple(bytes, start, end);
    slots[slot] = (hash << Integer.SIZE) | tuples.size();
    if (2 * tuples.size() > slots.length) {
      growTable();
    }
    return tuples.size() - 1;
  }

  private void growTable() {
    long[] previous = slots;
    slots = new long[2 * previous.length];
    for (long entry : previous) {
      if (entry != 0) {
        int slot = (int) (entry >>> Integer.SIZE) & (slots.length - 1);
        while (slots[slot] != 0) {
          slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = entry;
      }
    }
  }
}
