package com.caravel.adrollup.store.segment;

import static com.caravel.adrollup.store.segment.IdentityFilter.BLOCK_WORD_COUNT;
import static com.caravel.adrollup.store.segment.IdentityFilter.LINE_WORD_COUNT;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.column.BitPacking;
import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Builds an {@link IdentityFilter}. It buffers hashes by the part of the filter that they change,
 * so that each cache line is loaded once for several rows. Not thread-safe.
 */
final class FilterBuilder {
  private static final int ROWS_PER_BLOCK = 16;

  /**
   * A bucket gets twice the blocks, up to this many. The few late rows between a segment's dense
   * ranges are probed as often as those ranges, and then cause a twentieth of the false matches.
   */
  private static final int MAX_SPARSE_BLOCK_COUNT = 8;

  /** A filter has up to one bucket for this many rows. */
  private static final int MIN_ROWS_PER_BUCKET = 256;

  private static final int MAX_BUCKET_COUNT = 1 << 13;
  private static final int PART_BITS = 5;
  private static final int WRITE_BUFFER_BYTES = 1 << 17;

  private final long startMs;
  private final int widthBits;

  /** The index of each bucket's first word, and then the word count. */
  private final int[] bounds;

  private final long[] words;

  /** By part, entries of the form {@code (block's first word << 32) | low half of the hash}. */
  private final long[] pendingEntries;

  private final int[] pendingCounts = new int[1 << PART_BITS];
  private final int partShift;
  private final int partCapacity;

  /** Creates a filter for about one in rowDivisor of the rows of runs, and reads their times. */
  FilterBuilder(List<RowRun> runs, int rowDivisor) {
    LongSummaryStatistics timesMs = new LongSummaryStatistics();
    for (RowRun run : runs) {
      if (run.getRowCount() > 0) {
        timesMs.accept(run.source().readTimeMs(run.startRow()));
        timesMs.accept(run.source().readTimeMs(run.endRow() - 1));
      }
    }
    startMs = timesMs.getMin();
    long spanMs = timesMs.getCount() == 0 ? 0 : timesMs.getMax() - startMs;
    int maxBucketCount =
        Math.clamp(RowRun.countRows(runs) / MIN_ROWS_PER_BUCKET, 1, MAX_BUCKET_COUNT);
    widthBits = BitPacking.getBitWidth(spanMs / maxBucketCount);
    bounds = new int[getBucket(startMs + spanMs) + 2];
    countRows(runs);
    for (int bucket = 1; bucket < bounds.length; bucket++) {
      int rowCount = Math.ceilDiv(bounds[bucket], rowDivisor);
      int blockCount =
          Math.max(
              Math.ceilDiv(rowCount, ROWS_PER_BLOCK),
              Math.min(Math.ceilDiv(rowCount, ROWS_PER_BLOCK / 2), MAX_SPARSE_BLOCK_COUNT));
      bounds[bucket] = bounds[bucket - 1] + blockCount * BLOCK_WORD_COUNT;
    }

    words = new long[bounds[bounds.length - 1]];
    partShift = Math.max(0, BitPacking.getBitWidth(words.length) - PART_BITS);
    partCapacity = words.length / pendingCounts.length + 1;
    pendingEntries = new long[pendingCounts.length * partCapacity];
  }

  /** Sets bounds[bucket + 1] to the number of the bucket's rows. */
  private void countRows(List<RowRun> runs) {
    long[] timesMs = new long[Table.BLOCK_ROW_COUNT];
    for (RowRun run : runs) {
      for (int start = run.startRow(), count; start < run.endRow(); start += count) {
        count = Math.min(timesMs.length - start % timesMs.length, run.endRow() - start);
        run.source().readEventTimes(start, count, timesMs);
        for (int row = 0; row < count; row++) {
          bounds[getBucket(timesMs[row]) + 1]++;
        }
      }
    }
  }

  private int getBucket(long timeMs) {
    return (int) ((timeMs - startMs) >> widthBits);
  }

  int getWordCount() {
    return words.length;
  }

  /** Adds hashes[row] for each of rows, which belong to the runs. */
  void addHashes(RowBuffer rows, long[] hashes) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      int bucket = getBucket(rows.getTimeMs(row));
      int word =
          bounds[bucket]
              + IdentityFilter.findWideBlock(hashes[row], bounds[bucket + 1] - bounds[bucket]);
      int part = word >>> partShift;
      pendingEntries[part * partCapacity + pendingCounts[part]] =
          ((long) word << Integer.SIZE) | (hashes[row] & 0xFFFFFFFFL);
      if (++pendingCounts[part] == partCapacity) {
        applyEntries(part);
      }
    }
  }

  /** Writes the words and their checksums, and returns the offset of the checksums. */
  long writeWords(ByteSink sink) throws IOException {
    for (int part = 0; part < pendingCounts.length; part++) {
      applyEntries(part);
    }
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

  /** Writes the bounds of the buckets, and returns their description, or null if there is one. */
  @Nullable FilterBuckets writeBuckets(ByteSink sink) throws IOException {
    return bounds.length == 2
        ? null
        : new FilterBuckets(
            startMs,
            widthBits,
            TableWriter.writeRows(
                sink, 1, Arrays.stream(bounds).mapToObj(bound -> new long[] {bound}).toList()));
  }

  private void applyEntries(int part) {
    int start = part * partCapacity;
    for (int index = start, end = start + pendingCounts[part]; index < end; index++) {
      long entry = pendingEntries[index];
      for (int word = 0; word < BLOCK_WORD_COUNT; word++) {
        words[(int) (entry >>> Integer.SIZE) + word] |= IdentityFilter.getMask(entry, word);
      }
    }
    pendingCounts[part] = 0;
  }
}
