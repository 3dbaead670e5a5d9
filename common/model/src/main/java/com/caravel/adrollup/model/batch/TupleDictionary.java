package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.ByteSlices;
import com.caravel.adrollup.model.event.Tuples;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/** Assigns consecutive codes to distinct tuples, in the order of interning. Not thread-safe. */
final class TupleDictionary {
  private static final Hasher64 HASHER = Hashing.wyhashFinal4();

  /** A short tuple fits two words together with its length, so a lookup compares no bytes. */
  private static final int MAX_SHORT_BYTES = 2 * Long.BYTES - 1;

  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;
  private static final int QUEUE_LENGTH = 128;

  // Tuples are looked up in bulk, which keeps the table in the cache and overlaps its misses.
  private final int[] queuedOffsets = new int[QUEUE_LENGTH + 1];
  private final int[] queuedRows = new int[QUEUE_LENGTH];
  private byte[] queuedBytes = {};
  private int queuedCount;

  private byte[] bytes = new byte[128];
  private int[] offsets = new int[8];
  private int tupleCount;

  /** Two words for each code: a short tuple's padded bytes and length, or else 0 and -1. */
  private long[] shortWords = new long[2 * offsets.length];

  /** Open addressing. A slot is (32-bit hash, code + 1), or 0 if empty. At most half are used. */
  private long[] slots = new long[16];

  /** Returns the code of the tuple source[start, end), which is added if it is new. */
  int internTuple(byte[] source, int start, int end) {
    return end - start <= MAX_SHORT_BYTES
        ? internShortTuple(source, start, end - start)
        : internLongTuple(source, start, end, hashTuple(source, start, end));
  }

  /** Works like {@link #internTuple} for the tuple that is one big-endian integer. */
  int internInteger(long value) {
    return internWords(Long.reverseBytes(value), (long) Long.BYTES << LENGTH_SHIFT);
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
      codes[queuedRows[index]] =
          internTuple(queuedBytes, queuedOffsets[index], queuedOffsets[index + 1]);
    }
    queuedCount = 0;
  }

  private static int hashTuple(byte[] source, int start, int end) {
    return (int) HASHER.hashBytesToLong(source, start, end - start);
  }

  private int internShortTuple(byte[] source, int start, int length) {
    long secondWord =
        ByteSlices.readPaddedWord(source, start + Long.BYTES)
            & ByteSlices.getWordMask(length - Long.BYTES);
    return internWords(
        ByteSlices.readPaddedWord(source, start) & ByteSlices.getWordMask(length),
        secondWord | ((long) length << LENGTH_SHIFT));
  }

  private int internWords(long firstWord, long secondWord) {
    long mixed = firstWord * 0x9E3779B97F4A7C15L + secondWord * 0xC2B2AE3D27D4EB4FL;
    int hash = (int) (((mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L) >>> 32);
    int mask = slots.length - 1;
    int slotIndex = hash & mask;
    for (long slot = slots[slotIndex]; slot != 0; slot = slots[slotIndex]) {
      int code = (int) slot - 1;
      if (((shortWords[2 * code] ^ firstWord) | (shortWords[2 * code + 1] ^ secondWord)) == 0) {
        return code;
      }
      slotIndex = (slotIndex + 1) & mask;
    }
    int position = reserveTupleBytes(2 * Long.BYTES);
    ByteSlices.writeWord(bytes, position, firstWord);
    ByteSlices.writeWord(bytes, position + Long.BYTES, secondWord);
    return addTuple(slotIndex, hash, (int) (secondWord >>> LENGTH_SHIFT), firstWord, secondWord);
  }

  private int internLongTuple(byte[] source, int start, int end, int hash) {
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
    int position = reserveTupleBytes(end - start);
    System.arraycopy(source, start, bytes, position, end - start);
    return addTuple(slotIndex, hash, end - start, 0, -1);
  }

  /** Gives the next code to the tuple of length bytes that has been written after the last. */
  private int addTuple(int slotIndex, int hash, int length, long firstWord, long secondWord) {
    if (tupleCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
      shortWords = Arrays.copyOf(shortWords, 2 * offsets.length);
    }
    shortWords[2 * tupleCount] = firstWord;
    shortWords[2 * tupleCount + 1] = secondWord;
    offsets[tupleCount + 1] = offsets[tupleCount] + length;
    tupleCount++;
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

  /** Makes room for length bytes after the last tuple, and returns their offset. */
  private int reserveTupleBytes(int length) {
    int position = offsets[tupleCount];
    if (position + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.multiplyExact(2, position + length));
    }
    return position;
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
