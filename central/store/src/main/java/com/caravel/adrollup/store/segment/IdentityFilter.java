package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.column.LittleEndian;
import java.io.IOException;
import java.util.stream.IntStream;

/**
 * A segment's Bloom filter over identity hashes, which may also have the body hashes of superseded
 * rows. It takes 2.125 bytes per row, and a probe tests one little-endian 64-bit word.
 *
 * <p>An identity sets one bit in each of the low seven bytes of its word. The words are followed by
 * the int32 CRC-32C of each <em>line</em> of eight words. Every probe verifies its line, because a
 * bit lost to corruption would let a duplicate be counted twice. Not thread-safe.
 */
public final class IdentityFilter {
  private static final int ROWS_PER_WORD = 4;
  private static final int LINE_WORD_COUNT = 8;
  private static final int LINE_BYTES = LINE_WORD_COUNT * Long.BYTES;

  /** Few enough that their pages stay in the TLB between the prefetch and the test. */
  private static final int PREFETCH_COUNT = 64;

  private static final int LOADS_PER_PROBE = 3;
  private static final int WRITE_BUFFER_BYTES = 1 << 17;

  /** For each 9-bit number, three bytes with one set bit each. */
  private static final int[] MASKS =
      IntStream.range(0, 1 << 9)
          .map(bits -> (1 << (bits & 7)) | (0x100 << ((bits >> 3) & 7)) | (0x10000 << (bits >> 6)))
          .toArray();

  private final ByteSource source;
  private final long offset;
  private final int wordCount;
  private final long checksumOffset;
  private final byte[] line = new byte[LINE_BYTES];

  IdentityFilter(ByteSource source, long offset, int wordCount, long checksumOffset) {
    this.source = source;
    this.offset = offset;
    this.wordCount = wordCount;
    this.checksumOffset = checksumOffset;
  }

  static long[] createWords(long rowCount) {
    return new long[Math.toIntExact(rowCount / ROWS_PER_WORD + 1)];
  }

  static void addHashes(long[] words, long[] hashes, int start, int end) {
    for (int index = start; index < end; index++) {
      words[getWordIndex(hashes[index], words.length)] |= getMask(hashes[index]);
    }
  }

  /** Writes words and their checksums, and returns the offset of the checksums. */
  static long writeWords(long[] words, ByteSink sink) throws IOException {
    ByteOutput buffer = new ByteOutput();
    ByteOutput checksums = new ByteOutput();
    for (int start = 0; start < words.length; start += LINE_WORD_COUNT) {
      int lineStart = buffer.getLength();
      for (int index = start; index < Math.min(words.length, start + LINE_WORD_COUNT); index++) {
        buffer.writeLong(words[index]);
      }
      checksums.writeInt(
          Checksums.computeChecksum(buffer.getBytes(), lineStart, buffer.getLength() - lineStart));
      if (buffer.getLength() == WRITE_BUFFER_BYTES) {
        buffer.drainTo(sink);
      }
    }
    buffer.drainTo(sink);
    long checksumOffset = sink.getPosition();
    checksums.drainTo(sink);
    return checksumOffset;
  }

  /**
   * Keeps those of positions[0, count) whose elements of hashes may be present, and returns their
   * number.
   */
  public int retainCandidates(long[] hashes, int[] positions, int count) {
    long[] offsets = new long[LOADS_PER_PROBE * Math.min(count, PREFETCH_COUNT)];
    long[] words = new long[offsets.length];
    int candidateCount = 0;
    for (int start = 0; start < count; start += PREFETCH_COUNT) {
      int end = Math.min(count, start + PREFETCH_COUNT);
      // Loading both ends of each line with its checksum brings them into the cache together.
      for (int index = start, load = 0; index < end; index++) {
        long hash = hashes[positions[index]];
        int firstWordIndex = getWordIndex(hash, wordCount) & -LINE_WORD_COUNT;
        offsets[load++] = getChecksumOffset(hash);
        offsets[load++] = offset + (long) firstWordIndex * Long.BYTES;
        offsets[load++] =
            offset + (Math.min(firstWordIndex + LINE_WORD_COUNT, wordCount) - 1L) * Long.BYTES;
      }
      source.readLongs(offsets, LOADS_PER_PROBE * (end - start), words);
      for (int index = start; index < end; index++) {
        if (mayContain(hashes[positions[index]], (int) words[LOADS_PER_PROBE * (index - start)])) {
          positions[candidateCount++] = positions[index];
        }
      }
    }
    return candidateCount;
  }

  /** The footer follows the checksums, so eight bytes from the result are within the file. */
  private long getChecksumOffset(long hash) {
    return checksumOffset
        + (long) (getWordIndex(hash, wordCount) / LINE_WORD_COUNT) * Integer.BYTES;
  }

  /** Returns false if hash is absent. */
  public boolean mayContain(long hash) {
    return mayContain(hash, (int) source.readLong(getChecksumOffset(hash)));
  }

  private boolean mayContain(long hash, int checksum) {
    int wordIndex = getWordIndex(hash, wordCount);
    int firstWordIndex = wordIndex & -LINE_WORD_COUNT;
    long lineOffset = offset + (long) firstWordIndex * Long.BYTES;
    int length = Math.min(LINE_WORD_COUNT, wordCount - firstWordIndex) * Long.BYTES;
    source.copyBytes(lineOffset, line, length);
    if (Checksums.computeChecksum(line, 0, length) != checksum) {
      throw source.reportCorruption("filter word", lineOffset);
    }
    long word = LittleEndian.getLong(line, (wordIndex - firstWordIndex) * Long.BYTES);
    return (~word & getMask(hash)) == 0;
  }

  private static int getWordIndex(long hash, int wordCount) {
    return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  private static long getMask(long hash) {
    return MASKS[(int) hash & 0x1FF]
        | ((long) MASKS[(int) (hash >>> 9) & 0x1FF] << 24)
        | ((1L << 48) << ((hash >>> 18) & 7));
  }
}
