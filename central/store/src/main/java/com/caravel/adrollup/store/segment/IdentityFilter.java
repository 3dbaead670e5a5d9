package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.column.BlockCache;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.column.CachedCopy;
import com.caravel.adrollup.store.column.Table;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A segment's Bloom filter over identity hashes, which may also have the body hashes of superseded
 * rows. It takes about 2.15 bytes per row, and a probe tests one little-endian 64-bit word.
 * Thread-safe.
 *
 * <p>Each of the {@link FilterBuckets} has consecutive words, so the probes of a short range of
 * time read a small part of the filter. An identity sets one bit in each of the low seven bytes of
 * a word of its bucket. The words are followed by the int32 CRC-32C of each <em>line</em> of eight
 * words. Every read verifies its lines, because a bit lost to corruption would let a duplicate be
 * counted twice.
 */
public final class IdentityFilter {
  static final int LINE_WORD_COUNT = 8;
  static final int LINE_BYTES = LINE_WORD_COUNT * Long.BYTES;

  static final int LOADS_PER_WORD = 3;

  /** Reading one bucket's bounds from the file costs as much as decoding this many in sequence. */
  private static final int BUCKETS_PER_READ = 128;

  /** For each 9-bit number, three bytes with one set bit each. */
  private static final int[] MASKS =
      IntStream.range(0, 1 << 9)
          .map(bits -> (1 << (bits & 7)) | (0x100 << ((bits >> 3) & 7)) | (0x10000 << (bits >> 6)))
          .toArray();

  private final ByteSource source;
  private final long offset;
  private final int wordCount;
  private final long checksumOffset;
  private final @Nullable FilterBuckets buckets;
  private final CachedCopy<int[]> bucketBounds;

  IdentityFilter(
      ByteSource source,
      long offset,
      int wordCount,
      long checksumOffset,
      @Nullable FilterBuckets buckets) {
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

  /** Returns the index of the word of hash among the bucketWordCount words of its bucket. */
  static int getWordIndex(long hash, int bucketWordCount) {
    return (int) (((hash >>> Integer.SIZE) * bucketWordCount) >>> Integer.SIZE);
  }

  /** Returns the bits that hash sets in its word. They depend on its low 21 bits alone. */
  static long getMask(long hash) {
    return MASKS[(int) hash & 0x1FF]
        | ((long) MASKS[(int) (hash >>> 9) & 0x1FF] << 24)
        | ((1L << 48) << ((hash >>> 18) & 7));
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
