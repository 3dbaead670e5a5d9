package com.caravel.adrollup.store.segment;

import static com.caravel.adrollup.store.segment.IdentityFilter.LINE_BYTES;
import static com.caravel.adrollup.store.segment.IdentityFilter.LINE_WORD_COUNT;

import com.caravel.adrollup.store.column.BlockCache;
import com.caravel.adrollup.store.column.LittleEndian;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Hashes with ascending times, which are tested against any number of {@link IdentityFilter}s. Many
 * probes of one bucket read and verify it once, and then cost a few instructions each. The others
 * read one line each. Not thread-safe.
 */
public final class FilterProbes {
  /** Few enough that their pages stay in the TLB between the prefetch and the test. */
  private static final int PREFETCH_COUNT = 64;

  /**
   * A whole bucket is read for at least this many probes, and this many lines per probe at most.
   */
  private static final int MIN_BULK_COUNT = 3;

  private final BlockCache cache = new BlockCache();
  private final int[] queuedProbes = new int[PREFETCH_COUNT];
  private final int[] queuedWords = new int[PREFETCH_COUNT];
  private final long[] scratchOffsets = new long[IdentityFilter.LOADS_PER_WORD * PREFETCH_COUNT];
  private final long[] scratchWords = new long[scratchOffsets.length];
  private byte[] lines = new byte[LINE_BYTES];
  private long[] timesMs = {};
  private long[] hashes = {};
  private long[] firstMasks = {};
  private long[] secondMasks = {};
  private int[] candidates = {};
  private int probeCount;
  private int queuedCount;
  private int candidateCount;

  /** Starts to use the first count of both arrays, which must not change until the next call. */
  public void setProbes(long[] ascendingTimesMs, long[] probeHashes, int count) {
    timesMs = ascendingTimesMs;
    hashes = probeHashes;
    probeCount = count;
    if (candidates.length < count) {
      firstMasks = new long[count];
      secondMasks = new long[count];
      candidates = new int[count];
    }
    for (int probe = 0; probe < count; probe++) {
      firstMasks[probe] = IdentityFilter.getMask(hashes[probe], 0);
      secondMasks[probe] = IdentityFilter.getMask(hashes[probe], 1);
    }
  }

  /** Returns whether filter may have every probe. */
  public boolean areAllCandidates(IdentityFilter filter) {
    return findCandidates(filter, 0, Long.MAX_VALUE, _ -> true).length == probeCount;
  }

  /**
   * Returns, in any order, the indexes of the probes that filter may have, among those from start
   * on that are before toMs and meet condition. A null filter may have any.
   */
  public int[] findCandidates(
      @Nullable IdentityFilter filter, int start, long toMs, IntPredicate condition) {
    if (filter == null) {
      return IntStream.range(start, findTime(start, toMs)).filter(condition).toArray();
    }
    candidateCount = 0;
    queuedCount = 0;
    for (int first = start, end; first < probeCount && timesMs[first] < toMs; first = end) {
      end = findTime(first + 1, Math.min(toMs, filter.getBucketEndMs(timesMs[first])));
      long words = filter.findWords(timesMs[first], cache);
      int firstWord = (int) (words >>> Integer.SIZE);
      int wordCount = (int) words;
      if (wordCount == 0) {
        continue;
      }
      if (filter.hasWideBlocks()
          && end - first >= MIN_BULK_COUNT
          && wordCount / LINE_WORD_COUNT <= MIN_BULK_COUNT * (end - first)) {
        testBucket(filter, firstWord, wordCount, first, end, condition);
        continue;
      }
      for (int probe = first; probe < end; probe++) {
        if (condition.test(probe)) {
          queuedProbes[queuedCount] = probe;
          queuedWords[queuedCount++] = firstWord + filter.findBlock(hashes[probe], wordCount);
          if (queuedCount == PREFETCH_COUNT) {
            testQueuedProbes(filter);
          }
        }
      }
    }
    testQueuedProbes(filter);
    return Arrays.copyOf(candidates, candidateCount);
  }

  /** Returns the first probe from start on whose time is at least timeMs, or else their count. */
  private int findTime(int start, long timeMs) {
    int low = start;
    int high = start;
    for (int step = 1; high < probeCount && timesMs[high] < timeMs; step *= 2) {
      low = high + 1;
      high = Math.min(probeCount, high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (timesMs[middle] < timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void testBucket(
      IdentityFilter filter,
      int firstWord,
      int wordCount,
      int start,
      int end,
      IntPredicate condition) {
    int skippedWords = firstWord % LINE_WORD_COUNT;
    int lineCount = Math.ceilDiv(skippedWords + wordCount, LINE_WORD_COUNT);
    if (lines.length < lineCount * LINE_BYTES) {
      lines = new byte[2 * lineCount * LINE_BYTES];
    }
    filter.readLines(firstWord / LINE_WORD_COUNT, lineCount, lines);
    for (int probe = findMatch(skippedWords, wordCount, start, end);
        probe < end;
        probe = findMatch(skippedWords, wordCount, probe + 1, end)) {
      int block = skippedWords + IdentityFilter.findWideBlock(hashes[probe], wordCount);
      if (filter.testBlock(lines, block, hashes[probe]) && condition.test(probe)) {
        candidates[candidateCount++] = probe;
      }
    }
  }

  /**
   * Returns the first probe in [start, end) whose bits the first two words of its block in lines
   * have, or else end. That rejects 97% of the absent hashes.
   */
  private int findMatch(int skippedWords, int wordCount, int start, int end) {
    byte[] bytes = lines;
    for (int probe = start; probe < end; probe++) {
      int position =
          (skippedWords + IdentityFilter.findWideBlock(hashes[probe], wordCount)) * Long.BYTES;
      if (((~LittleEndian.getLong(bytes, position) & firstMasks[probe])
              | (~LittleEndian.getLong(bytes, position + Long.BYTES) & secondMasks[probe]))
          == 0) {
        return probe;
      }
    }
    return end;
  }

  private void testQueuedProbes(IdentityFilter filter) {
    if (queuedCount > 0) {
      filter.prefetchWords(queuedWords, queuedCount, scratchOffsets, scratchWords);
    }
    for (int index = 0; index < queuedCount; index++) {
      filter.readLines(queuedWords[index] / LINE_WORD_COUNT, 1, lines);
      if (filter.testBlock(
          lines, queuedWords[index] % LINE_WORD_COUNT, hashes[queuedProbes[index]])) {

        candidates[candidateCount++] = queuedProbes[index];
      }
    }
    queuedCount = 0;
  }
}
