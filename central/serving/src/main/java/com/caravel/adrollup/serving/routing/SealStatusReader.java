package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.session.DayStripe;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SealedRows;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.error.CorruptStoreException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Computes the {@link SealStatus} of this replica's snapshots. Thread-safe. */
final class SealStatusReader {
  /** The buckets of a day's unsealed rows, while the day consists of {@code segmentNames}. */
  private record ChangedBuckets(Set<String> segmentNames, BitSet buckets) {}

  private final Map<Long, ChangedBuckets> changesByDay = new ConcurrentHashMap<>();

  /** Describes the whole days of {@code range} that are in {@code stripe}. Call it on a worker. */
  SealStatus readStatus(StoreSnapshot snapshot, TimeRange range, DayStripe stripe) {
    SortedMap<Long, RowDigest> sealsByDay = new TreeMap<>();
    Map<Long, long[]> changedBucketsByDay = new HashMap<>();
    for (TimeRange days : stripe.listRanges(range.fromMs(), range.toMs())) {
      for (long day = days.fromMs(); day < days.toMs(); day += TableKey.DAY_MS) {
        BitSet changed;
        try {
          sealsByDay.put(day, snapshot.getSealedRows().getSealDigest(day));
          changed = findChangedBuckets(snapshot, day);
        } catch (CorruptStoreException _) {
          changed = createAllBuckets();
        }
        if (!changed.isEmpty()) {
          changedBucketsByDay.put(day, changed.toLongArray());
        }
      }
    }
    changesByDay.keySet().removeIf(day -> day < range.fromMs());
    return new SealStatus(DigestMap.of(sealsByDay), changedBucketsByDay);
  }

  private BitSet findChangedBuckets(StoreSnapshot snapshot, long dayStartMs) {
    SealedRows rows = snapshot.getSealedRows();
    long endMs = dayStartMs + TableKey.DAY_MS;
    if (dayStartMs < snapshot.getRetention().rawFloorMs()) {
      return createAllBuckets();
    } else if (!rows.mayHaveUnsealedRows(dayStartMs, endMs)) {
      return new BitSet();
    } else if (rows.mayHaveUnflushedRows(dayStartMs, endMs)
        || rows.selectUnsealedRows().hasArchivedRows(dayStartMs, endMs)) {
      return createAllBuckets();
    }
    Set<String> segmentNames = snapshot.listSegmentDigests(dayStartMs, endMs).keySet();
    ChangedBuckets known = changesByDay.get(dayStartMs);
    if (known != null && known.segmentNames.equals(segmentNames)) {
      return known.buckets;
    }
    BitSet buckets = new BitSet();
    rows.listUnsealedAdvertisers(dayStartMs).forEach(id -> buckets.set(TableSlot.findBucket(id)));
    changesByDay.put(dayStartMs, new ChangedBuckets(Set.copyOf(segmentNames), buckets));
    return buckets;
  }

  private static BitSet createAllBuckets() {
    BitSet buckets = new BitSet();
    buckets.set(0, TableSlot.BUCKET_COUNT);
    return buckets;
  }
}
