package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.ByteSource;
import java.io.IOException;
import java.util.stream.IntStream;

/**
 * A segment's Bloom filter over identity hashes. It takes 2 bytes per row, and a probe reads one
 * little-endian 64-bit word.
 *
 * <p>An identity sets one bit in each of the low seven bytes of its word. The top byte makes the
 * XOR of all eight bytes 0xA5. Every probe checks this, because a bit lost to corruption would let
 * a duplicate be counted twice.
 */
public final class IdentityFilter {
  private static final int ROWS_PER_WORD = 4;
  private static final int PARITY = 0xA5;
  private static final int FILTER_BITS = 56;
  private static final int WRITE_BUFFER_BYTES = 1 << 17;

  /** For each 9-bit number, three bytes with one set bit each. */
  private static final int[] MASKS =
      IntStream.range(0, 1 << 9)
          .map(bits -> (1 << (bits & 7)) | (0x100 << ((bits >> 3) & 7)) | (0x10000 << (bits >> 6)))
          .toArray();

  private final ByteSource source;
  private final long offset;
  private final int wordCount;

  IdentityFilter(ByteSource source, long offset, int wordCount) {
    this.source = source;
    this.offset = offset;
    this.wordCount = wordCount;
  }

  static long[] createWords(long rowCount) {
    return new long[Math.toIntExact(rowCount / ROWS_PER_WORD + 1)];
  }

  static void addHashes(long[] words, long[] hashes, int start, int end) {
    for (int index = start; index < end; index++) {
      words[getWordIndex(hashes[index], words.length)] |= getMask(hashes[index]);
    }
  }

  static void writeWords(long[] words, ByteSink sink) throws IOException {
    ByteOutput buffer = new ByteOutput();
    for (long word : words) {
      buffer.writeLong(word | ((long) (computeParity(word) ^ PARITY) << FILTER_BITS));
      if (buffer.getLength() == WRITE_BUFFER_BYTES) {
        buffer.drainTo(sink);
      }
    }
    buffer.drainTo(sink);
  }

  /** Returns the word of hash. Reading many before testing any overlaps their cache misses. */
  public long readWord(long hash) {
    return source.readLong(getWordOffset(hash));
  }

  /** Returns false if the identity with hash is absent; word is the result of {@link #readWord}. */
  public boolean mayContain(long hash, long word) {
    if (computeParity(word) != PARITY) {
      throw source.reportCorruption("filter word", getWordOffset(hash));
    }
    return (~word & getMask(hash)) == 0;
  }

  private long getWordOffset(long hash) {
    return offset + (long) getWordIndex(hash, wordCount) * Long.BYTES;
  }

  private static int getWordIndex(long hash, int wordCount) {
    return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  private static long getMask(long hash) {
    return MASKS[(int) hash & 0x1FF]
        | ((long) MASKS[(int) (hash >>> 9) & 0x1FF] << 24)
        | ((1L << 48) << ((hash >>> 18) & 7));
  }

  private static int computeParity(long word) {
    long folded = word ^ (word >>> 32);
    folded ^= folded >>> 16;
    return (int) (folded ^ (folded >>> 8)) & 0xFF;
  }
}
