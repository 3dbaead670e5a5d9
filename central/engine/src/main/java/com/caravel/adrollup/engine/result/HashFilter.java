package com.caravel.adrollup.engine.result;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Base64;

/**
 * A Bloom filter of {@link GroupHash}es, with all bits of a hash in one word. It accepts up to 3.5%
 * of other hashes. Not thread-safe while it is filled.
 */
public final class HashFilter {
  private static final int HASHES_PER_WORD = 8;
  private static final int MIN_WORD_COUNT = 16;

  private final long[] words;

  public HashFilter(int hashCount) {
    words = new long[MIN_WORD_COUNT + hashCount / HASHES_PER_WORD];
  }

  HashFilter(String encoded) {
    LongBuffer source = ByteBuffer.wrap(Base64.getDecoder().decode(encoded)).asLongBuffer();
    words = new long[source.remaining()];
    source.get(words);
  }

  public void addHash(int hash) {
    words[getWordIndex(hash)] |= getBits(hash);
  }

  /** Returns 1 if the filter may contain {@code hash}, or else 0. */
  int matchHash(int hash) {
    long missingBits = ~words[getWordIndex(hash)] & getBits(hash);
    return (int) (~(missingBits | -missingBits) >>> (Long.SIZE - 1));
  }

  /** Returns the words, big-endian, in Base64. */
  String encodeWords() {
    ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
    bytes.asLongBuffer().put(words);
    return Base64.getEncoder().encodeToString(bytes.array());
  }

  private int getWordIndex(int hash) {
    return (int) (((long) hash * words.length) >>> Integer.numberOfTrailingZeros(GroupHash.LIMIT));
  }

  private static long getBits(int hash) {
    long mixed = hash * 0x9E3779B97F4A7C15L;
    return (1L << (mixed >>> 58))
        | (1L << (mixed >>> 52))
        | (1L << (mixed >>> 46))
        | (1L << (mixed >>> 40));
  }
}
