package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.StoredSum;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Finds the keys of a rollup's iceberg: those with the largest share of the section's events or
 * costs, up to a number of keys and of entries. Threads may offer keys at the same time.
 */
final class HeavyKeys {

  private final int maxKeyCount;
  private final long maxEntryCount;
  private final SectionTotals section;
  private final long[] maxOmittedSums = new long[StoredSum.BUILT_IN_COUNT];
  private final Queue<Candidate> candidates =
      new PriorityQueue<>(Comparator.comparingDouble(Candidate::weight));
  private long entryCount;

  /** The largest weight of an omitted key. */
  private double omittedWeight;

  @SuppressWarnings("ArrayRecordComponent")
  private record Candidate(double weight, long[] words, long[] sums, int entryCount) {}

  HeavyKeys(int maxKeyCount, long maxEntryCount, SectionTotals section) {
    this.maxKeyCount = maxKeyCount;
    this.maxEntryCount = maxEntryCount;
    this.section = section;
  }

  /** Offers the keys with {@code ids}, each with {@code sumCount} totals in {@code sums}. */
  synchronized void offerKeys(
      TileKeys keys, int[] ids, long[] sums, int sumCount, int[] entryCounts) {
    for (int key = 0; key < ids.length; key++) {
      offerKey(keys, ids[key], sums, key * sumCount, entryCounts[key]);
    }
  }

  private void offerKey(TileKeys keys, int id, long[] sums, int offset, int keyEntryCount) {
    double weight =
        Math.max(
            (double) sums[offset] / section.eventCount,
            sums[offset + StoredSum.COST_NUMBER] / Math.max(1, section.totalCost));
    if (weight <= omittedWeight) {
      omitSums(sums, offset);
      return;
    }
    long[] keySums = Arrays.copyOfRange(sums, offset, offset + maxOmittedSums.length);
    candidates.add(new Candidate(weight, keys.copyKey(id), keySums, keyEntryCount));
    entryCount += keyEntryCount;
    while (candidates.size() > maxKeyCount || entryCount > maxEntryCount) {
      Candidate lightest = candidates.remove();
      entryCount -= lightest.entryCount();
      omittedWeight = lightest.weight();
      omitSums(lightest.sums(), 0);
    }
  }

  int getKeyCount() {
    return candidates.size();
  }

  long getEntryCount() {
    return entryCount;
  }

  List<Long> listMaxOmittedSums() {
    return Arrays.stream(maxOmittedSums).boxed().toList();
  }

  /** Returns a test of whether a row has one of the keys. */
  RowSet.RowPredicate createPredicate(RowLayout layout) {
    TileKeys keys = new TileKeys(layout.keyWordCount);
    keys.clearKeys(2 * candidates.size());
    for (Candidate candidate : candidates) {
      keys.addKey(candidate.words());
    }
    return keys::containsKey;
  }

  private void omitSums(long[] sums, int offset) {
    for (int sum = 0; sum < maxOmittedSums.length; sum++) {
      maxOmittedSums[sum] = Math.max(maxOmittedSums[sum], sums[offset + sum]);
    }
  }
}
