package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.column.BlockCache;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.column.CachedCopy;
import com.caravel.adrollup.store.column.LittleEndian;
import com.caravel.adrollup.store.column.Table;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A segment's Bloom filter over identity hashes, which may also have the body hashes of superseded
 * rows. It takes about 2.2 bytes per row, and accepts about one absent hash in 800. Thread-safe.
 *
 * <p>Each of the {@link FilterBuckets} has consecutive little-endian 64-bit words, so the probes of
 * a short range of time read a small part of the filter. A hash sets one bit in each half of the
 * four words of a <em>block</em> of its bucket. In format version 5, the only bucket has blocks of
 * one word, and a hash sets one bit in each of its low seven bytes.
 *
 * <p>The words are followed by the int32 CRC-32C of each <em>line</em> of eight words. Every read
 * verifies its lines, because a bit lost to corruption would let a duplicate be counted twice.
 */
public final class IdentityFilter {
  static final int BLOCK_WORD_COUNT = 4;
  static final int LINE_WORD_COUNT = 8;
  static final int LINE_BYTES = LINE_WORD_COUNT * Long.BYTES;

  static final int LOADS_PER_WORD = 3;

  /** Reading one bucket's bounds from the file costs as much as decoding this many in sequence. */
  private static final int BUCKETS_PER_READ = 128;

  private final ByteSource source;
  private final long offset;
  private final int wordCount;
  private final long checksumOffset;
  private final boolean hasWideBlocks;
  private final @Nullable FilterBuckets buckets;
  private final CachedCopy<int[]> bucketBounds;

  IdentityFilter(
      ByteSource source,
      long offset,
      int wordCount,
      long checksumOffset,
      boolean hasWideBlocks,
      @Nullable FilterBuckets buckets) {
    this.hasWideBlocks = hasWideBlocks;
    this.source = source;
    this.offset = offset;
    this.wordCount = wordCount;
    this.checksumOffset = checksumOffset;
    this.buckets = buckets;

    int boundCount = buckets == null ? 0 : buckets.bounds().rowCount();
    bucketBounds =
        new CachedCopy<>(
            (long) Integer.BYTES * boundCount, boundCount / BUCKETS_PER_READ, this::readAllBounds);
  }

  /** Returns the first word of the block of hash, among the bucketWordCount words of its bucket. */
  static int findWideBlock(long hash, int bucketWordCount) {
    return scaleHash(hash, bucketWordCount) & -BLOCK_WORD_COUNT;
  }

  /**
   * Returns the bits that hash sets in one word of its block. They depend on its low half alone.
   */
  static long getMask(long hash, int word) {
    long bits = ((hash & 0xFFFFFFFFL) * 0x9E3779B97F4A7C15L) >>> (54 - 10 * word);
    return (1L << (bits & 31)) | ((1L << Integer.SIZE) << ((bits >>> 5) & 31));
  }

  boolean hasWideBlocks() {
    return hasWideBlocks;
  }

  /** Works like {@link #findWideBlock} for the blocks of this filter. */
  int findBlock(long hash, int bucketWordCount) {
    return hasWideBlocks ? findWideBlock(hash, bucketWordCount) : scaleHash(hash, bucketWordCount);
  }

  /** Returns whether the block that starts at word firstWord of lines has the bits of hash. */
  boolean testBlock(byte[] lines, int firstWord, long hash) {
    long missingBits = 0;
    if (hasWideBlocks) {
      for (int word = 0; word < BLOCK_WORD_COUNT; word++) {
        missingBits |=
            ~LittleEndian.getLong(lines, (firstWord + word) * Long.BYTES) & getMask(hash, word);
      }
    } else {
      for (int index = 0; index < Long.BYTES - 1; index++) {
        missingBits |= ~lines[firstWord * Long.BYTES + index] & (1 << ((hash >>> (3 * index)) & 7));
      }
    }
    return missingBits == 0;
  }

  private static int scaleHash(long hash, int count) {
    return (int) (((hash >>> Integer.SIZE) * count) >>> Integer.SIZE);
  }

  /** Returns the first time after the bucket of timeMs. */
  long getBucketEndMs(long timeMs) {
    return buckets == null ? Long.MAX_VALUE : buckets.getEndMs(timeMs);
  }

  /**
   * Returns the words of the bucket of timeMs, as {@code (first index << 32) | count}. The count is
   * 0 if no row has such a time.
   */
  long findWords(long timeMs, BlockCache cache) {
    if (buckets == null) {
      return wordCount;
    }
    long bucket = buckets.getIndex(timeMs);
    if (bucket < 0 || bucket >= buckets.bounds().rowCount() - 1) {
      return 0;
    }
    int[] bounds = bucketBounds.findValue(1);
    if (bounds != null) {
      return joinBounds(bounds[(int) bucket], bounds[(int) bucket + 1]);
    }
    Table table = Table.open(source, buckets.bounds());
    return joinBounds(
        table.getValue(cache, Table.KEY_COLUMN, (int) bucket),
        table.getValue(cache, Table.KEY_COLUMN, (int) bucket + 1));
  }

  /**
   * Loads into the CPU cache the lines and checksums of wordIndexes[0, count), all at once.
   * Overwrites {@link #LOADS_PER_WORD} elements of offsets and of words for each.
   */
  void prefetchWords(int[] wordIndexes, int count, long[] offsets, long[] words) {
    int loadCount = 0;
    for (int index = 0; index < count; index++) {
      int line = wordIndexes[index] / LINE_WORD_COUNT;
      // The footer follows the checksums, so eight bytes from any of them are within the file.
      offsets[loadCount++] = checksumOffset + (long) line * Integer.BYTES;
      offsets[loadCount++] = offset + (long) line * LINE_BYTES;
      offsets[loadCount++] = offset + (long) line * LINE_BYTES + countBytes(line, 1) - Long.BYTES;
    }
    source.readLongs(offsets, loadCount, words);
  }

  /** Copies lineCount lines from firstLine to the start of target, and verifies them. */
  void readLines(int firstLine, int lineCount, byte[] target) {
    long firstOffset = offset + (long) firstLine * LINE_BYTES;
    source.copyBytes(firstOffset, target, countBytes(firstLine, lineCount));
    for (int index = 0; index < lineCount; index++) {
      int line = firstLine + index;
      if (Checksums.computeChecksum(target, index * LINE_BYTES, countBytes(line, 1))
          != (int) source.readLong(checksumOffset + (long) line * Integer.BYTES)) {
        throw source.reportCorruption("filter word", firstOffset + (long) index * LINE_BYTES);
      }
    }
  }

  /** The last line may be short. */
  private int countBytes(int firstLine, int lineCount) {
    return Math.min(lineCount * LINE_WORD_COUNT, wordCount - firstLine * LINE_WORD_COUNT)
        * Long.BYTES;
  }

  private static long joinBounds(long startWord, long endWord) {
    return (startWord << Integer.SIZE) | (endWord - startWord);
  }

  private int[] readAllBounds() {
    Table table = Table.open(source, Objects.requireNonNull(buckets).bounds());
    long[] bounds = new long[table.getRowCount()];
    table.readLongs(new BlockCache(), Table.KEY_COLUMN, 0, bounds.length, bounds);
    return Arrays.stream(bounds).mapToInt(Math::toIntExact).toArray();
  }
}
