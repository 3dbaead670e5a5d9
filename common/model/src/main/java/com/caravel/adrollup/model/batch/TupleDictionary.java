package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.event.Tuples;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/** Assigns consecutive codes to distinct tuples, in order of first use. Not thread-safe. */
final class TupleDictionary {
  private static final Hasher64 HASHER = Hashing.wyhashFinal4();

  private static final int QUEUE_LENGTH = 128;

  // Tuples are looked up in bulk, which keeps the table in the cache and overlaps its misses.
  private final int[] queuedOffsets = new int[QUEUE_LENGTH + 1];
  private final int[] queuedRows = new int[QUEUE_LENGTH];
  private final int[] queuedHashes = new int[QUEUE_LENGTH];
  private byte[] queuedBytes = {};
  private int queuedCount;

  private byte[] bytes = new byte[128];
  private int[] offsets = new int[8];
  private int tupleCount;

  /** Open addressing. A slot is (32-bit hash, code + 1), or 0 if empty. At most half are used. */
  private long[] slots = new long[16];

  /** Returns the code of the tuple source[start, end), which is added if it is new. */
  int internTuple(byte[] source, int start, int end) {
    return internTuple(source, start, end, hashTuple(source, start, end));
  }

  /** Returns the queue's bytes, with room for any tuple at {@link #getQueueEnd}. */
  byte[] reserveQueueBytes() {
    int requiredLength = getQueueEnd() + Tuples.MAX_TUPLE_BYTES;
    if (requiredLength > queuedBytes.length) {
      queuedBytes = Arrays.copyOf(queuedBytes, requiredLength + requiredLength / 2);
    }
    return queuedBytes;
  }

  int getQueueEnd() {
    return queuedOffsets[queuedCount];
  }

  /**
   * Queues the tuple of row that has been written up to end. A full queue is interned into codes.
   */
  void queueTuple(int end, int row, int[] codes) {
    queuedRows[queuedCount] = row;
    queuedOffsets[++queuedCount] = end;
    if (queuedCount == QUEUE_LENGTH) {
      internQueuedTuples(codes);
    }
  }

  /** Stores the code of each queued tuple at its row in codes. */
  void internQueuedTuples(int[] codes) {
    for (int index = 0; index < queuedCount; index++) {
      queuedHashes[index] = hashTuple(queuedBytes, queuedOffsets[index], queuedOffsets[index + 1]);
    }
    for (int index = 0; index < queuedCount; index++) {
      codes[queuedRows[index]] =
          internTuple(
              queuedBytes, queuedOffsets[index], queuedOffsets[index + 1], queuedHashes[index]);
    }
    queuedCount = 0;
  }

  private static int hashTuple(byte[] source, int start, int end) {
    return (int) HASHER.hashBytesToLong(source, start, end - start);
  }

  private int internTuple(byte[] source, int start, int end, int hash) {
    int mask = slots.length - 1;
    int slotIndex = hash & mask;
    for (long slot = slots[slotIndex]; slot != 0; slot = slots[slotIndex]) {
      int code = (int) slot - 1;
      if ((int) (slot >>> 32) == hash
          && Arrays.equals(bytes, offsets[code], offsets[code + 1], source, start, end)) {
        return code;
      }
      slotIndex = (slotIndex + 1) & mask;
    }
    appendTuple(source, start, end - start);
    slots[slotIndex] = ((long) hash << 32) | tupleCount;
    if (tupleCount * 2 > slots.length) {
      growSlots();
    }
    return tupleCount - 1;
  }

  int getByteCount() {
    return offsets[tupleCount] + queuedOffsets[queuedCount];
  }

  /** Returns a table that shares this dictionary's arrays and is valid until {@link #clear}. */
  TupleTable createView() {
    return new TupleTable(tupleCount, bytes, offsets);
  }

  TupleTable copyTable() {
    return new TupleTable(
        tupleCount, Arrays.copyOf(bytes, getByteCount()), Arrays.copyOf(offsets, tupleCount + 1));
  }

  void clear() {
    // Shrinking keeps the cost of clearing proportional to the size of recent batches.
    if (slots.length > 64 * (tupleCount + 1)) {
      slots = new long[slots.length / 2];
    } else {
      Arrays.fill(slots, 0);
    }
    tupleCount = 0;
    queuedCount = 0;
  }

  private void appendTuple(byte[] source, int start, int length) {
    int position = offsets[tupleCount];
    if (position + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.multiplyExact(2, position + length));
    }
    if (tupleCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    System.arraycopy(source, start, bytes, position, length);
    offsets[++tupleCount] = position + length;
  }

  private void growSlots() {
    long[] grownSlots = new long[2 * slots.length];
    int mask = grownSlots.length - 1;
    for (long slot : slots) {
      if (slot != 0) {
        int slotIndex = (int) (slot >>> 32) & mask;
        while (grownSlots[slotIndex] != 0) {
          slotIndex = (slotIndex + 1) & mask;
        }
        grownSlots[slotIndex] = slot;
      }
    }
    slots = grownSlots;
  }
}
