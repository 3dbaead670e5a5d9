package com.caravel.adrollup.store.memtable;

import java.nio.LongBuffer;

/**
 * Allocates a memtable's words from a few large arrays. G1 never moves an array of half a region or
 * more, whereas it would copy one array per batch at every young collection. Thread-safe.
 */
final class WordArena {
  /** With its header, an array of this length fills regions of up to 16 MiB. */
  private static final int MAX_ARRAY_WORDS = (1 << 21) - 8;

  private static final int CACHE_LINE_WORDS = 8;

  /** A large array starts a region, so after its 16-byte header this word starts a cache line. */
  private static final int FIRST_ALIGNED_WORD = 6;

  private final long expectedWordCount;
  private long[] array = {};
  private int nextWord;
  private long wordCount;

  WordArena(long expectedWordCount) {
    this.expectedWordCount = expectedWordCount;
  }

  /** Returns count zeroed words, which in a large array start at a cache line. */
  synchronized LongBuffer allocateWords(int count) {
    if (array.length - nextWord < count) {
      long length = Math.min(Math.max(wordCount, expectedWordCount / 4), MAX_ARRAY_WORDS);
      array = new long[Math.max(FIRST_ALIGNED_WORD + count, (int) length)];
      nextWord = FIRST_ALIGNED_WORD;
    }
    LongBuffer words = LongBuffer.wrap(array, nextWord, count).slice();
    nextWord += Math.ceilDiv(count, CACHE_LINE_WORDS) * CACHE_LINE_WORDS;
    wordCount += count;
    return words;
  }

  synchronized long getWordCount() {
    return wordCount;
  }
}
