package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.serving.lifecycle.DayLayout;
import com.caravel.adrollup.serving.shard.DigestMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The seals of some snapshots in a range of UTC days, and the buckets that have other rows there.
 * Those of different shards add up.
 *
 * @param changedBucketsByDay omits the days whose rows are all sealed; has the words of a BitSet
 */
record SealStatus(DigestMap sealsByDay, Map<Long, long[]> changedBucketsByDay) {
  static final SealStatus EMPTY = new SealStatus(DigestMap.EMPTY, Map.of());

  static SealStatus sumStatuses(List<SealStatus> parts) {
    Map<Long, long[]> changed = new HashMap<>();
    for (SealStatus part : parts) {
      part.changedBucketsByDay.forEach(
          (day, words) -> changed.merge(day, words, SealStatus::mergeBuckets));
    }
    return new SealStatus(
        DigestMap.sumMaps(parts.stream().map(SealStatus::sealsByDay).toList()), changed);
  }

  /** Returns whether the seals of {@code layout} have all of a day's events of {@code bucket}. */
  boolean confirmsLayout(long dayStartMs, DayLayout layout, int bucket) {
    long[] changed = changedBucketsByDay.get(dayStartMs);
    return (changed == null || !BitSet.valueOf(changed).get(bucket))
        && sealsByDay.getDigest(dayStartMs).equals(layout.sumSealDigests());
  }

  private static long[] mergeBuckets(long[] first, long[] second) {
    BitSet union = BitSet.valueOf(first);
    union.or(BitSet.valueOf(second));
    return union.toLongArray();
  }
}
